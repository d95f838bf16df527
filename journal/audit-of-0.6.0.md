# An audit of upgrades, backups and one believer

A model that wrote none of the product made this check before release 0.6.0. It had two questions. Do the disks, backups and clients of each release still work, now that old formats
are handled anew? And is there still one believer, now that heirs act only a 32nd of a TTL after the owner's doubt?

## Upgrades and backups

The audit covered disks and clients. Nothing restored a backup that an old release had made under load, so `cases/releases` now does. The old release founds a fleet with mutual TLS, and a
controller on its client library takes, writes and releases 180 records throughout. The old release makes a backup. Its sites are cut off 0.1 s apart and killed, so that their logs should end
at different entries, which the case does not inspect. After the upgrade, a new cluster restores the backup by the manual's four steps.

| From | Grants | Saved writes | Lost, or fences repeated |
|---|---|---|---|
| 0.3.0 | 1,529 | 12,649 | 0 |
| 0.4.0 | 1,439 | 11,339 | 0 |
| 0.5.0 | 990 | 7,990 | 0 |
| Each in turn, then three restores | 3,660 | 33,622 | 0 |
| The same at cb276243 | 3,409 | 30,340 | 0 |

No step of the manual was false or missing for these. By their sources, 0.3.0 names no format, 0.4.0 writes only 2 and 0.5.0 only 5, in entries and checkpoints alike. So no release leaves the refused 1, 3 or 4.

## One believer

A reading of the rule on rounds found no hole. Any two answers that confirm a renewal include one of the two withdrawn supports, and a support names a round only once every answer
outside that run of rounds has expired. That covers overtaken and repeated datagrams, a move to another node, and a node's restart.

The audit has two new faults for it, `disorder` and `slow-disks`. Neither owes a failover in time. It also prints the least *margin* from a living owner's deadline to the first sight of its lease's end.
The design leaves 53 ms.

| Seed | Faults | Saved writes | Beliefs judged | Least margin | Verdict |
|---|---|---|---|---|---|
| 8103 | From 0.3.0, then mixed | 25,309 | 1,610 | | Held |
| 8104 | From 0.4.0, then mixed | 28,457 | 1,835 | | Held |
| 8105 | From 0.5.0, then mixed | 16,691 | 1,068 | | `search-settles` broke |
| 8201 | Restarts, pauses and cuts, with varied TTLs | 54,179 | 4,038 | | Held |
| 8202 | One restart, reboot, new address or empty disk at a time | 95,139 | 7,109 | | Held |
| 8301 | `disorder`, with stops and cuts | 66,493 | 4,789 | 68 ms | Held |
| 8401 | `slow-disks`, with stops and cuts | 35,200 | 2,835 | 110 ms | Held |
| 8402 | 6% loss throughout, with stops and cuts | 61,058 | 4,439 | 56 ms | Held |
| 8501 | Cuts of UDP, new addresses and blips | 38,444 | 3,281 | 124 ms | Held |
| 8601 | Lost regions, beside blips and stutter | 27,934 | 2,332 | 74 ms | Held |
| 8701 | Empty disks and stopped neighbours, under bulk writes and a followed backup | 96,211 | 2,749 | 91 ms | Held |
| 8106 | From 0.5.0, then mixed | 21,191 | 1,514 | 481 ms | Held |
| 8801 | Mixed, at cb276243 | 30,557 | 2,294 | 248 ms | Held |
| 8802 | `disorder`, at cb276243 | 22,403 | 1,599 | 68 ms | Held |

## Findings

- **A disk from before the upgrade revives a retired host.** Seed 8105 put a site back on an image of 0.5.0, and one host too many then flagged it to the end. The old disk's list is enrolled afresh, and the cell
  has no record of a retirement from before the upgrade. `releases/disk-of-050-revives-retired-host` shows that by itself, and its control passes. The flag errs on the safe side.
- **A stopped cell's read holds the turn of all.** While a node is swamped, a Go client may send it one read at a time. One that waits for a cell without a majority keeps the turn for its whole 14 s,
  and reads of healthy cells run out of time behind it. Found by reading, and shown in a unit test, not on processes. A turn now lasts 1.5 s at most.

## Full nodes

In one run, which is no case, two nodes with 512 descriptors each were kept full of idle connections, with TLS and without. All 30 new clients were served, and the controller's 56,438 writes held.
Each node then took 10 s to stop on SIGTERM. Why was not traced, nor whether earlier releases did the same.

## Not tried

Duplicated datagrams on real processes, clocks that differ, a full disk while a voter copies the state, and a burst of tens of thousands of records.
