# Renewal traffic that follows sites, not cells

## The problem

Handoffs and failovers leave a controller attached to every cell of several regions. The target is
that such a *scattered* fleet sends at most twice what a *tidy* one does, where a controller has its
own cell and stands by with five others. No drill runs long enough to get there, so
`experiments/renewals` runs the real renewers, relays and voters of three regions on a virtual clock
and counts. Bytes include IP, UDP and the transport's header, about 70 in all.

We had thought that relays settled the matter. They did not: a digest still listed each session, its
acknowledgement five numbers for each, and both split at 36 sessions. In a drill of 1,000 sites the
renewals were 73,000 datagrams a second and about six cores.

## What we built

For each site and second, with 200 sites in a region:

| Design | Cells in a region | Tidy: datagrams, bytes | Scattered | Ratio |
|---|---|---|---|---|
| Direct to the voters (`-direct`) | 20 | 299, 29,200 | 2,991, 292,000 | 10.0, 10.0 |
| Relays with full lists (commit 3f5ce6c) | 20 | 50, 14,800 | 210, 124,000 | 4.2, 8.4 |
| | 10 | 40, 13,900 | 110, 62,400 | 2.8, 4.5 |
| Relays with roll calls | 20 | 40, 4,680 | 50, 8,190 | 1.25, 1.75 |
| | 10, the default | 30, 3,740 | 35, 5,690 | 1.17, 1.52 |

The scattered fleet now sends less than half of what the tidy one did. What is left is mostly headers.

- A relay has voters remember a **roll**: sessions, each with a sequence and its *standing* (attachment,
  newest grant, barrier). A **call** is then the roll's hash, its age in periods, and two bits for each
  session. The **answer** is the call's hash, and a bit for each session that is not acknowledged as it
  stands on the roll. Whatever does not fit a roll is listed as before.
- A site names its cells by bits, and adds a hash of the standings that it knows. If the relay knows the
  same, its **brief** is only which cells confirm which sequence.

Each abbreviation names by a 64-bit hash what it leaves out, so the receiver restores exactly the old
message's items or drops it. Neither side needs an epoch to survive the other's restart, and the safety
argument did not change. One test checks every confirmation against what the voters really heard, under
loss, duplicates, five-second stragglers and restarts.

## Options that we turned down on paper

| Option | Why not |
|---|---|
| Deltas against the previous digest, or only the low bits of each sequence | After a blip the first digest is unreadable, and asking again costs a round trip just when the TTL has none to spare. A call depends only on its roll, and after 0.8 s without an answer carries the roll too |
| Standings left off the roll, with one hash for all | One pushed grant makes a whole acknowledgement long. On the roll it lengthens one item |
| A new roll whenever anything changes | A cell with steady handoffs would send nothing else. The relay counts the items that it lists in full, and makes new rolls when those have cost as much as new rolls would |

## What remains

- The bytes between regions alone rise 2.05 times (2.3 with 20 cells). Two bits for each session and
  cell is still a product, but a small one: it would match the headers at about 600 sessions in a cell.
- Pushed grants cost extra. With each cell pushing five a second for ever, the ratio of bytes is 1.70
  (2.15 with 20 cells).
- A relay still tallies every session, cell and voter, so its processor time does grow with that product:
  from about 2% of a core to about 4% (10 to 15% with 20 cells). The harness overstates both, since a whole
  fleet shares its caches and the machine was busy. More relays in a region would divide it.

## A bug on the way

An acknowledgement of 36 sessions was meant to fit in a datagram, and did for any likely numbers. But an
item can take 48 bytes, and a client chooses its own sequences. The transport would have dropped such an
acknowledgement for all 36. Every message now splits by its size.
