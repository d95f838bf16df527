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
  fleet shares its caches and the machine was busy.

## Relays that grow with the region

Two relays served a region of any size. One used 25% of a core at 450 sites, nearly all of it by the packet, and on one-core machines
they ran late and their sites lost leases ([scaling-out.md](scaling-out.md)). A relay has two sides: 10 datagrams a second for each site, and 50 for each cell.

With a cell for every 20 sites, tidy / scattered:

| Design | Sites in a region | Busiest node's datagrams a second | Datagrams for each site | Bytes for each site |
|---|---|---|---|---|
| One pair (`-old 1`) | 200 | 2,999 / 3,500 | 30 / 35 | 3,756 / 5,716 |
| | 450 | 6,802 / 7,950 | 30 / 35 | 3,831 / 7,201 |
| | 2,000 | 30,007 / 35,034 | 30 / 35 | 3,971 / 17,921 |
| A pair for every 100 sites (`-sharded`) | 200 | 2,091 / 2,593 | 36 / 46 | 4,148 / 6,329 |
| | 450 | 3,333 / 4,487 | 67 / 93 | 7,210 / 12,110 |
| | 2,000 | 9,849 / 16,105 | 179 / 316 | 18,391 / 42,304 |
| **Two tiers** (`7ccb072`) | 200 | 1,023 / 1,132 | 29 / 35 | 4,443 / 6,892 |
| | 450 | 1,524 / 1,522 | 29 / 36 | 4,564 / 8,476 |
| | 2,000 | 4,569 / 4,569 | 31 / 39 | 4,939 / 20,945 |

Shards divide only the sites' side, and every shard repeats the cells' side. So we divide both. *Collectors* face 100 sites each, and sort
their renewals by block of 64 cells. A pair of relays serves each block, and takes a collector for one site with many sessions. The
relay's code, its messages to voters and the safety argument are therefore unchanged, and an old node can be such a relay. An old node that is asked to
collect ignores the request's lane and relays by itself, which is the sharded design.

The busiest relay's processor time fell from 14 to 8 ms a second at 200 tidy sites, and from 307 to 113 at 450 scattered ones. At 450 tidy ones
two runs gave 38 and 42 ms before, and 22 and 48 after. The machine was overloaded, and the harness leaves out the kernel, so we go by the datagrams.

Turned down on paper: renewing standbys less often bounds nothing, and an heir must have been heard within 0.7 s. Sites that send to each
block's relays themselves make traffic grow with sites times blocks, and each relay still hears every site.

### Paying for the extra hop

`-timing 60 -sites 110 -loss .01 -near-loss .01` times 60 fleets. *Last heard* is when a voter last hears a site, after its death, so it adds to
detection. *Age* is that of a controller's confirmed renewal just before it gets the next. *Silence* is what a voter sees of a site that is cut off for 1 s. In ms:

| Design | Last heard, mean | Calm age, mean / p99 | Silence, p99 / p99.99 / max |
|---|---|---|---|
| One pair | -6 | 442 / 607 | 1,402 / 1,460 / 1,603 |
| Collectors that pass on every 50 ms | 17 | 484 / 721 | 1,403 / 1,600 / 1,606 |
| Every 25 ms | 6 | 471 / 662 | 1,403 / 1,599 / 1,604 |
| Every 50 ms, and a pair's digests alternate | 9 | 444 / 648 | 1,403 / 1,507 / 1,603 |
| **Every 25 ms, and they alternate** | -8 | 447 / 624 | 1,403 / 1,506 / 1,700 |

A voter hears whichever relay sends first. With unrelated phases that takes 67 ms on average, and with alternating ones 50, which buys the collector's
wait back. A dark region was last heard at -76 ms before and -72 after. The far tail is worse, since each lane has one more hop to lose a datagram on: one voter's silence reached
the TTL, though an expiry takes three, and the harness has no direct renewals. Our first baseline flattered the new design by 50 ms, because relays that start together stay in step.

### One answer for each renewal

Both relays answered every renewal, and each answer wakes a site. Now a site whose cells have all confirmed since its last renewal marks
one lane *quiet*, except every fifth time. It keeps asking the lane that last brought news, which is the fresher one. Voters hear both lanes as before.
At 100 sites that takes 30 datagrams to 26. Alone it raised the mean age from about 442 to 452 ms; with alternating digests that is 409. In a larger region the second tier uses up the saving.

### What still grows

- A relay hears each collector 40 times a second: 1,600 of its datagrams at 2,000 sites.
- A relay tallies each session in each of its 64 cells. With 2,000 scattered sites the harness gave one 2 s of work a second, against 6.3 s for one pair
  and 0.3 s for shards. Smaller blocks would divide that, but old nodes merge renewals by block.
- The bytes of a scattered fleet pass twice a tidy one's at about 500 sites a region, as they did with one pair: the calls' two bits outgrow the headers.
- A small region that stands by for a far larger one still has one pair for all those cells.

## A bug on the way

An acknowledgement of 36 sessions was meant to fit in a datagram, and did for any likely numbers. But an
item can take 48 bytes, and a client chooses its own sequences. The transport would have dropped such an
acknowledgement for all 36. Every message now splits by its size.
