# Can every site have its own cell?

**No. The burst's gain is nearly all had at five sites a cell, and below that each step costs more than it brings.** Build cells of about 3,000 records, after removing the work that grows with sites × cells.

This is a model-run study of `1cd84bd9`. Its patches and tools are in `experiments/cellcost`. Figures are **measured** unless marked *paper* or *read*. Each is one run of 60 nodes on six shared cores, with data in memory. Counts repeat within 3%. Processor time varied up to twofold with the host, so patches were timed side by side. Nothing ran on a fleet.

    git apply patches/*.patch && make
    KESTREL_CROWDING=0 tools/measure bin/kestrel RESULTS NAME --sites-per-cell N [FLAGS]
    tools/machines RESULTS/NAME

That is `region-dark` with three regions of 20 sites, 39,000 records and 1,980 writes a second. `KESTREL_CROWDING=0` turns the beat off.

## 1. What a cell costs

| Sites a cell | 20 | 5 | 2 | 1 |
|---|---|---|---|---|
| A second: appends and answers | 470 | 1,780 | 3,780 | 5,820 |
| Heartbeats and probes | 420 | 900 | 1,890 | 3,540 |
| Frames, replies, renewals and the rest | 5,370 | 5,510 | 5,750 | 6,110 |
| Packets, thousands | 14.4 | 17.1 | 21.1 | 26.4 |
| Syncs | 277 | 1,069 | 2,297 | 3,472 |
| Cores; the busiest node | 1.6; 14% | 2.0; 8% | 2.5; 7% | 3.3; 8% |
| Packets at the busiest node | 5,200 | 1,900 | 1,500 | 1,500 |
| Cores with a beat of 200 ms | 0.9 | 1.1 | 1.8 | 2.4 |
| Handshakes since the start | 2,300 | 3,000 | 3,800 | 4,400 |
| Gap p99, s: no limit | 2.14 | 1.95 | 1.97 | 2.01 |
| `--site-cpu 0.15`, beat free | 2.66 | 2.20 | 2.07 | 2.17 |
| `--site-bandwidth 100Mbit` | 2.87 | 2.27 | 2.22 | 2.51 |
| One new leader at 5% of a core (`KESTREL_SLOW=50`) | **5.13** | **2.55** | 2.54 | 2.50† |
| `--controllers 10 --scattered 0.5`: cores; gap | 1.8; 2.27 | 2.8; 2.49 | 4.6; 8.14, failed | 4.7; no verdict |
| Others' stall p99 with no limit, s | 0.26 | 0.21 | 0.56 | 1.64 |

† With patches 1 to 4.

The last two scattered runs filled the cores. With one site a cell, so did the region's return. A sync on disk adds 0.11 ms of processor time.

At the grown density, on 30 sites, cells of 10, 5, 2 and 1 took 2.2, 2.3, 2.6 and 3.5 cores. **A cell is cheap once it has about 170 to 330 writes a second**, however many sites that is. At 33, each write has its own round.

### What grows with the number of cells (*read*, under `internal/`)

| With | What | Where |
|---|---|---|
| Each replica | Goroutines, timer, log, Pebble store, mark | `node/host/runner.go`, `opening.go`; `disk/store/store.go` |
| | Rounds, heartbeats, probes, padding, kept connections | `core/replica/outbox.go`, `peers.go`, `flow.go`, `warm.go` |
| | A leader's two polls every 2 s | `control/steward/drive.go`, `duty.go` |
| Node × cell | A touch every 3 s, a stream, connections, sweeps | `core/permit/touches.go`, `lanes.go`; `core/stream/caller.go`, `copies.go` |
| Session × cell | Attachment, and a subscription renewed every 20 s | `node/gateway/link.go`, `upkeep.go`; `core/stream/subscription.go` |
| Sponsor × cell | Five keys and five datagrams. Beyond 32 blocks of 64 cells, none is told | `core/permit/sponsor.go`, `posts.go` |
| **Any node asks all cells** | New reporters, or absent hosts | `core/search/gossip/takeover.go`; `node/search/cells.go` |
| | A request has waited 3 s for a silent cell | `net/route/seek.go` |
| | Drains, and the scope of fleet-wide calls | `node/gateway/drain.go`; `net/mapcache/scope.go` |
| One node | Surveys and plans | `node/standbys/survey.go`, `plans.go`; `core/standby` |
| | Repair, status, backup | `control/steward/repair.go`; `control/overview`; `control/backup` |
| Every node | Maps and their changes | `net/mapcache/client.go`; `net/route/table.go` |

**One of these will meet the next fleet run.** Hosts that first report over 15 s after their node's start make each site ask every cell. 120 sites sent about 2,870 extra queries with 24 cells, and 790 with six.
At 3,000 sites that is 450,000 today and 1.8 million with cells of five, 6 s before the drill's traffic (*paper*). The code is newer than the fleet runs that we looked up. See [Finds](#finds).

## 2. On 1,000 one-core machines (*paper*)

`tools/machines` adds to the measured time 75 µs a packet at each end, the syncs, and 10% for search and controllers. The burst falls on 350 machines of three regions, at 350 Mbit/s.
For today's cells it gives 73% and 2.8 to 4.9 s. The journal has 80 to 95%, and 3.3 to 5.8 s. The columns for 3 and for the patches were scaled for the host's speed (`SCALE=1.12`, `1.45`).

| [The usual fleet](where-the-time-goes.md) | 20 | 5 | 3 | 2 | 1 | 1, patched |
|---|---|---|---|---|---|---|
| Calm: mean; busiest, % | 29; 73 | 34; 38 | 37; 39 | 40; 42 | 48; 51 | 40; 44 |
| Burst at the busiest, s; the mean is 0.11 | 0.82 | 0.24 | 0.16 | 0.13 | 0.13 | 0.13 |
| Gap, s: a survivor is 1.4 times as slow | 3.5 | 2.4 | 2.2 | 2.2 | 2.3 | 2.1 |
| Twice as slow | 4.9 | 3.2 | 2.9 | 3.1 | Full | 3.0 |
| Touches if half are scattered, % more; grown | 4; 4 | 11; 15 | 14; 24 | 16; 36 | 18; 69 | The same |
| A surveyor, % | 2 | 10 | 16 | 24 | 49 | 49 |
| Sites whose loss, with a region dark, stops some cell | 58 | 215 | 333 | 457 | 715 | Fewer |

| The grown fleet | 10 | 5 | 2 | 1 |
|---|---|---|---|---|
| Calm: mean; busiest, % | 77; 136 | 81; 94 | 89; 96 | 104; 116 |
| Burst at the busiest, s; the mean is 1.13 | 4.5 | 2.5 | 1.3 | 1.3 |

- Five sites a cell already gives each site one replica. At two, nearly every machine of the successor regions has one survivor, so there is nothing left to spread.
- **The grown fleet does not fit these machines at any size.** Its five copies of each value are most of the packets. At 50 µs a packet, cells of two take 72% and 6 s.
- **Availability.** Two lost sites stop no cell. Three at random stop one with a chance of 3, 13 and 67 in ten million, for cells of 20, 5 and 1. The expected number of stalled records is the same.
- **Repair**, measured on 40 sites: five voters after 34 s with cells of ten, and 40 s with cells of one. Timers set that.
- **Elections**, measured: 20 at once ended by 1.34 s, and one by 1.33 s.

## 3. Prototypes

Patches 1 to 4 were timed in pairs of 30 sites, with one site a cell. The switches are `KESTREL_OWNER_LEADS`, `_CREWS`, `_BUNDLE` and `_TELLS_NEAR`, set to 1, and `_LAZY_MS=800`. All need `0-census`, and 2 needs 1.

| Patch | Processor | Packets | Remarks |
|---|---|---|---|
| 1. The owner's node leads | −5% | −15% | Helps only until records move |
| 2 and 3. Crews of five, with bundled heartbeats, on top of 1 | −4% | −8% | Heartbeats halve. Syncs rise 4% |
| 4. Voters outside the quorum wait 800 ms | −3% | −4% | **Fails at least three of the simulator's tests** |
| All four | −13% | −27% | Gap 1.90 s |
| All four, against plain cells of five | **+55%** | +10% | 3.2 times the syncs |

**5. A sponsor tells at most two voters, who pass it on.** With 120 sites, cells of five and 20 handoffs a second, sponsors kept 919 keys in place of 2,174. The gap was 1.74 s both ways, and the simulator's suite passes.
All handshakes fell only 12%, since most are for requests. It needs a format.

**A voter to spare needs no patch.** One far follower of a lost cell was slowed (`KESTREL_SLOW_SEAT=4`):

| Gap p99, s | 2-2-1 | `--voter-spread 1-2-2` |
|---|---|---|
| Cells of five, 3% of a core | 2.48, 3.75 | **1.84, 1.85** |
| Cells of 20, 5% | 4.39 | **2.08** |

It costs 36% more syncs with cells of five, and others stalled for 0.9 s. It cannot help a slow leader, and on paper cells of 20 take 2.8 s even with none.

### Why the known devices fail here

Store liveness, coalesced heartbeats and hibernation cheapen *idle* groups that share peers (*read*; Dragonboat's notes say that active groups lose their batches). Ours are all active, and a node has five.
A shared log would join little, at 58 syncs a second of under 1 ms each.

Crews cannot escape either. **The sites of one region that share a message in the calm are those that share a survivor in the burst.** A crew that batches 20 sites is a cell of 20.

Doors save handshakes, but add a hop to each touch. Keys without handshakes would spare only datagrams, which were a third of them. Neither was built.

## 4. Verdict

Small cells beat today's on the gap. Cells of one site do not beat today's code with `sites_per_cell: 5`. Each step lands alone:

1. **No node asks all cells.** Pace `findStrangers` and `seek` to a few cells a second, nearest first, or ask once for a region. Test that a node's messages do not grow with the cells.
2. **Patch 5.**
3. **Survey less.** Ask a healthy, distant cell every 10 s or more, and share the questions among several nodes.
4. **Size cells by records:** about 3,000, and no fewer than two sites. Lower `cellBurst` from 32 to about 8 MiB, and found with five sites. Existing clusters split by the moves that they have. Try four sites only if a fleet asks for it.
5. **Take the slow survivor out of p99.** Try 1-2-2 on a fleet, and let a strained voter stand last.
6. **Before scattered fleets get small cells,** join a region's touches for one cell. This changes what a touch proves, and needs the model.

Afterwards, relays, copies, spare lanes, turns and prefaulting (about 840 lines) could go, **but only if cells stay near 4 MB.** The grown fleet's two sites are 17 MB, today's full cell, and would keep them.

**What may go wrong.** Cells of 5 and 10 have lost at p99 on 128 machines, and we did not reproduce that. Four times the survivors meet more stalled machines, and one that is short of time even in the calm stops its cell at any size.
Scattering and a region's return both grow with the cells. If a fleet still shows that tail, or records scatter widely, keep large cells for sessions and spread only the values.

## Wrong guesses and spoilt runs

- We expected heartbeats to dominate. Lone rounds are 58% of the added messages.
- Cells of three were not clearly better than five: 1.89, 2.04, 2.50 and 2.97 s in the four gap rows, on a slower host. The last failed, for 476 false failovers in its set-up, which we did not trace.
- The host withheld time from seven runs, a third when we looked, and they were repeated. One, with the follower at 3% and 2-2-1, had 3,250 grants after 15 s.

## Finds

None has a case. The first is a cost that breaks no promise at the sizes that one machine holds, and the others were only read.

| Kind | Trigger | What showed | Cause | Suggested fix |
|---|---|---|---|---|
| Work that grows with sites × cells | A site's hosts first report over 15 s after its node's start, as in any large fleet drill, or its agents restart | In the next 5 s, 120 sites sent 3,667 queries with 24 cells and 971 with six, of which surveys were about 800 and 180. With earlier hosts and 24 cells, 1,223. One run each | `internal/core/search/gossip/takeover.go:69`, since `bc5e7141` | Skip it while the site has never listed a host, and otherwise ask a few cells a second |
| Lateness starts work (read) | A request waits 3 s for a silent cell | Not run. Each such node asks every cell, unless it is swamped | `internal/net/route/seek.go:58` | Ask the home's region first, at a bounded rate |
| A silent limit (read) | A sponsor's lane names cells in over 32 blocks of 64 | Not run. Further cells hear no withdrawal, so their failovers wait for the permit | `internal/core/permit/posts.go:117` | Count it in a metric, and keep the cells with leases first |

The first, with `patches/0-census.patch`:

    KESTREL_HOSTS_AFTER_S=12 DRILL=calm tools/measure bin/kestrel RESULTS NAME --sites-per-cell 5 --regions 6 \
        --records 12000 --writes 200 --hosts 2400 --queries 20 --warmup 3s --calm 4s
