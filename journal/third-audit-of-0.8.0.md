# A third audit of 0.8.0

This check is model-run, by a tester that wrote none of the product. It covers what came after [the second](second-audit-of-0.8.0.md): the witness, aliases, numbers, realms and explanations, and the features from Python and Java under faults.
It ran real processes on five cores of a busy machine, mostly two to four fleets at a time. The build was `777480b3`, unless a row says otherwise. It saw no lost write, repeated fence, second believer, stale read or crash.

## What it found

The realm's key, the reservation's key and the rule of heirs have since been mended. So have [the paused Java program](bugs/paused-program-gets-lost-lease.md), [the retired host and the false `failover`](bugs/old-disk-revives-retired-host.md). The rest are open.

| Finding | Shown by |
|---|---|
| **After a power cut of all, a dead owner's records can miss the 15 s on crowded cores.** See below | `sixth`, scene `darkpower` |
| **A full voter that becomes the witness keeps a log file with keys and values.** It had 2.3 MB, and was still there after ten minutes and four power cuts. A witness of a new fleet had none | `sixth`, on six voters of 0.7.0 |
| **A realm's key reaches disks outside** if a record outside takes it as an alias, even in a write that is then refused. [The manual](../docs/realms.md#what-still-leaves) says that no key does. A realm's own records leaked nothing | `edges`, `more-guards` |
| A retired host flagged its site to the end of a run. Its last report was accepted 0.13 s before its cut-off region rebooted, and the site later got an old disk. Four scripted tries did not repeat it | The audit's seed 10001, rule `search-settles` |
| A Java program that is paused for 4 s can see `request` or `acquire` succeed with a lease that it never holds. The record goes to an heir, and does not fail back. The first audit saw this once | `failed-acquires`, three times |
| A reservation's key may still name an amount twice, and `cores=3,cores=1` is granted where two cores are left. No known issue says so | `guards` |
| The audit can raise a false `failover`. Its first round killed a sidecar 0.2 s into its member's first acquire, and it then demanded an owner for that record | Seed 10004 |
| [Rule 1 of heirs](../docs/heirs.md#who-gets-a-record) leaves out that a controller which waits for part of a bundle is passed over. Only the Go library's comments say so | `near` |

### A power cut of all

One site and its controller stay away. The times run from the nodes' start until the others hold all records. In `darkpower` a region has also been cut off for 3 to 6 s, so its two voters need a copy.

| Scene | Records | Fleets on the cores | Seconds |
|---|---|---|---|
| `power` | 2,400 | Two or three | 13.0, 12.4 |
| `power` | 12,000 of 1 kB | Three or four | 12.8, 13.9, 12.7, 12.7 |
| `darkpower` | 2,400 | Two or three | 12.9, 12.5 |
| `darkpower` | 12,000 of 1 kB | Three or four | **15.1, 16.3, 16.2**, 12.6, 15.0 |
| The round of 16.2 again, to see what the crowd had added | The same | Two | 11.8 |
| Its whole run again: `darkpower`, and `power` | The same | One | 11.7, 12.2, 12.4, and 12.2, 11.9 |

One of those fleets, with a script that spun on a core, had been left running by mistake through the second half of this audit. In the round of 16.2 the dead owner's permit ran out 11.5 s after the start, and the rest was the burst. The checker allows 0.6 s for its own reports, so it did not flag the 15.1.
In another, the region that was cut off had the witnesses of five groups. They were benched, so those groups stopped while a site stayed away, as [the promises](../docs/promises.md#where-the-15-s-is-missed) say.

## The promises

| Promise | Checked by | Result |
|---|---|---|
| With a witness, fences rise, writes are saved, reads are linearizable and one believes | `sixth`, the audit | Held, in 57 aimed rounds with about a million saved writes |
| Writes that reached only three full voters and the witness survive two empty or old disks | `sixth`, scene `thin` | Held, in four rounds. Nothing was written while the rest were frozen |
| A grant in 15 s: with a reboot or pause near a region's loss, any two sites dead, a moving split, a benched witness, a broken link, a drain or a repair | `sixth` | Held, within 13.4 s |
| The same after a power cut, with five of six | `sixth` | Broken as above |
| The witness syncs before it counts, and calm commits do without it | `synced` | Held. With its syncs 0.5 s longer, writes took 0.1 s in the calm and 0.6 to 1.0 s with a region lost |
| 0.7.0 rolls forward under load | 0.7.0's audit, `sixth` | Held. In `sixth`, none of 36,331 writes failed and no lease moved |
| An alias or number names one record, changes only with a fenced write, and resolves linearizably. None is left over | `names`, `edges` | Held, in 56,690 calls from Go, Python, Java, HTTP and the command line |
| A pool gives out all its numbers, each once. A dead cell of aliases costs no lease | `edges` | Held, with 2,100 takers for 2,000 numbers |
| Nothing expires early. Reservations are not overbooked, and reach heirs in all three languages. Routes are true or say that they are behind | `names`, `pools-in-storm` | Held |
| `revert` and `restore --until` give that moment, with aliases, numbers and expiries | `names`, `edges`, `gaps` | Held, also for a realm's backup, and for reverts that were killed as a region was cut off |
| No outside disk has a realm's records, through outages of 32 s, drains, moves, reverts and a restore. No controller outside inherits | `names`, `gaps` | Held, but for the alias above |
| Heirs are near | `near` | Held, in six kinds of failure |
| Wanted records go first | `near` | Of 40,000 records, a queued one came after 1.8 s. All 23 that were read were written by 4.8 s, and half of the rest by 6.5 s |
| `locate --explain` is right, and status and the page name a slow cell and a short realm | `gaps` | It said 245, 208 and 85 ms for writes of 245, 206 and 84 |
| A failed acquire leaves no trace | `failed-acquires` | Held in 2,509 groups with 7,480 failed calls, but for six free records that an heir had written. The three that it printed are [the known exception](bugs/written-before-its-cancel.md) |
| Roles, prefixes, quotas and bad input | `more-guards`, `guards` | Held, but for the findings above |

## What a client can use

| Feature | From | What is missing | The study's scene |
|---|---|---|---|
| Reservations that fail over | Go, Python, Java, the command line | HTTP must make the key itself | A rival gets 0 of 16, once the scene's `Place` uses its session with a pool |
| Near heirs, wanted records | Any controller that inherits | Python's HTTP client inherits nothing | All 1,200 records stay with the neighbour |
| Rebalance and peers | The command line; peers from all three languages | | 5,101 records even out six controllers |
| Routing | Go, Python, Java, the command line | `Lookup` is only in Go. HTTP has the feed of owners, and no router | Not rewritten for routers |
| Realms | The command line | | Values stay on the realm's six disks |
| Explanations | The command line, HTTP, the page | Python and Java have none | See above |
| Revert, `restore --until` | The command line | A program on Python's HTTP client must release what is recalled, or its records are left | 10,002 records go back to the same owners in 6.2 s |
| Expiry, aliases, numbers | All five | A pool of numbers lies in one cell | An attach takes 0.35 s with the pool 90 to 100% full |

## The runs

`sixth`, `failed-acquires`, `pools-in-storm` and `guards` are in `experiments/audit080`. The other checkers are built on its `witnessed.py` or on `cases/lib`, and are not in this repository.

| Command | Result |
|---|---|
| `SEED=10101 ROUNDS=18 sixth` (`40b700d6`) | Held |
| `SEED=10102 ROUNDS=14 SIZES=3,3,3 sixth`, with drains and repairs | One flag by the checker's fault (1) |
| `SEED=10103 ROUNDS=14 OLD=OLD SPREAD=2-2-2 sixth` | **Failed:** the log file, and 16.3 s |
| `SEED=10104 ROUNDS=5 SCENES=darkpower,power sixth`, then its first round, and then all of it alone | **Failed:** 16.2 s. The other two held |
| `SEED=10201 names` (`40b700d6`) | Flags by the checker's fault (2) |
| `SEED=10202 REALM=1 names` | Held, and broke off after the restore (3) |
| `SEED=10203 REALM=1 names`, and `SEED=10204 names` | Held. Four errors that were planted in the judge were each flagged |
| `near`, twice | The first broke off at its waiter, whose record was in a bundle |
| `edges`, `gaps`, `synced`, `guards`, and `more-guards` twice (4) | The findings above |
| `SEED=10501 SECONDS_OF_LOAD=120 pools-in-storm` | Held |
| `SEED=10301 ROUNDS=3 HEIRS=2 failed-acquires` | **Failed:** the known exception |
| `SEED=10302 ROUNDS=3 FAULTS=pause-caller,side-kill/kill-leader,cut-region/move failed-acquires` | **Failed:** the paused Java program |
| `SEED=10303 ROUNDS=3 FAULTS=side-kill,side-pause,deafen,cut-caller/kill-leader,cut-node,cut-region/move failed-acquires` | Held |
| The four cases of wrong answers that this release set out to fix | Passed |

The audit ran with `-fleet 2,2,2 -pace 100ms -whole`, and these:

| Flags | Result |
|---|---|
| `-seed 10001 -rounds 8 -large 20 -overlap 3 -faults reboot,empty-disk,old-disk,pause,kill,power-cut,dark-region,region,one-way-region,reboot-and-kill` (`40b700d6`), which drew five voters | **Failed** `search-settles` |
| The same with `-seed 10002 -spread 2-2-2` | Held |
| 0.7.0's, with `-binary OLD -next bin/kestrel -seed 10003 -spread 2-2-2 -rounds 8 -large 20 -overlap 2 -faults kill,pause,empty-disk,old-disk,controller,dark-region,move-home -beside roll` | Held: 38,429 saved writes |
| `-seed 10004 -spread 2-2-2 -rounds 7 -feeds -backup -python python -java CLASSES -lasting -overlap 2 -faults dark-region,one-way-region,reboot,old-disk,empty-disk,controller -beside member,sidecar` | **Failed** `failover` once, falsely: 64,054 |

### The checkers' faults

Nobody else has reviewed these.

1. It took a region away before a dead voter had been replaced. Three of six were left, which owe nothing. The scene was not run again.
2. Its HTTP client called a method that does not exist, and released nothing that was recalled. So the revert left 17 records, and said so. Three others differed afterwards, and the one that it printed lacked a number.
3. It listed all homes while those outside the realm's backup were closed.
4. Six probes expected more than the manual promises: a pointer shows its record's key to whoever may read the alias, and stays for a moment after the alias has gone. In the first run, at `40b700d6`, two more used another identity's fence.

## What it did not test

- Power cuts that drop unsynced data, skewed clocks, narrow links and caps on memory.
- Fleets of over ten sites, so no escorts. Reverts, expiries or routers with a million records.
- A recovery of a cell with a witness, aliases or a realm; a split of a realm's cell; a retired region.
- A full voter that becomes the witness by a drain, unless by chance.
- Rebalance and realms by HTTP or Go, reservations by HTTP, the dashboard, and the page with its styles.
- `sixth` and `edges` were never seen to catch a planted fault.
