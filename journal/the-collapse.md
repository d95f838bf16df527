# Why busy heirs collapse after a region goes dark

A model-made study of `1cd84bd9`, which led to [one decision for a node](one-decision-for-a-node.md). Statements are *measured* unless marked *on paper* or *read*. The test machine's speed varied twofold
from minute to minute, so most single runs show only large effects. **Nothing here has been run on the whole fleet.** [The slice](where-the-time-goes.md) has one run with the prototype and one without.

## Findings

1. **On the fleet, the defences against overload were off.** They all need `strain.Reading.Full`, which needs 90% of the cores' time
   (`core/strain/crowding.go:35`). Withheld time counts as idle (`process/threads/cores_linux.go:67`), and saturated machines lost 18 to 19%.
2. **On one machine, the loop is the clients' search for a better node:** guests, scouts and moves, which all find nodes as late as their own.
   Repair, splitting, giving way, resending and evictions each gain nothing when switched off.
3. **A true gauge helps, but is not enough.** A full machine must also ask for patience *before* it is late.
4. That ends the collapse in most runs. It does not make a large burst fit in 15 s.

## The fleet's readings

| Run | Machine-seconds with under 5% idle | Of those, counted as full |
|---|---|---|
| The fleet of 2 million records | 33 | 0 |
| Grown, 16-byte values | 341 | 0 |
| Grown | 3,083 | **4** |
| Grown, cells of five | 5,183 | **0** |

This replays the rule on the drill's readings, for the first 30 s; nodes do not export it. With cells of five, the burst's bytes had passed by 8 s, and what grew afterwards was not data:

| For each machine, calm → 22 to 29 s | Nodes, cores | Controllers, cores | Packets out | MB/s out | Datagrams |
|---|---|---|---|---|---|
| r1 and r6, heirs | 0.53 → 0.62 | 0.14 → 0.20 | 8,005 → 9,053 | 8.0 → 4.9 | 508 → 728 |
| r3 and r4, far | 0.42 → 0.60 | 0.16 → 0.18 | 6,853 → 9,628 | 7.7 → 7.9 | 324 → 808 |

That fits the loops below, and does not prove them. 30 nodes cannot show what handshakes among 3,000 add.

## The drill

    cases/overload/burst-collapses-busy-heirs bin/kestrel [control]

It takes four cores, 8 GB and about 110 s, and runs the unchanged

    kestrel drill region-dark --regions 4 --sites 8,10,10,2 --sites-per-cell 10 --controllers 20 --records 150000 --writes 1200 \
        --reads 30 --handoffs 2 --value-bytes 200 --max-value-bytes 4096 --warmup 6s --calm 12s --fault-for 30s

After the set-up it holds r1 and r2 to one core each, and a spinner trims each core until the region uses 70% of the rest (`BUSY` changes that).
The nodes still average over four cores, so they never count as full, as on the fleet. A fix for withheld time alone therefore does not change this case.

"Saved" is the share of offered writes from 30 s after the fault, when the region returns, to 50 or 55 s.

| Heirs' cores in the calm | Saved, % | Outcome |
|---|---|---|
| 64 to 84%, the case | 41, 8, 8, 60 | **Failed four of four** |
| 70 to 82%, its control | 96, 99 | Passed two of two, with some doubts |
| 62 to 79%, the same drill with `neverfull` | 16, 8, 35, 14 | Collapsed four of four |
| 57 to 62% | 96, 99 | All written after 7 and 24 s; the second dealt 300 records again |
| 55% | 100 | After 34 s |
| 46% | 100 | After 19 s |

**It recovers up to about 60%.** With ten controllers a site (`--sites 10,14,14,2 --sites-per-cell 14 --records 200000 --writes 1600 --reads 40`) it saved 41 and 8% at about 70%, and recovered in 13 s at 48%.

What failed:

- A fixed load with no spinner. The same flags used 39 to 70% of a core at different times.
- `--site-cpu 0.12` on 20 sites recovered in 14 s. Pinning from the start failed two set-ups of four.
- A burst of 25,000 records collapsed in only two runs of six, at 60 to 80%. In one, the burst was over after 9 s, and the collapse began at the first rescue of a cell, in the region that inherits nothing. So repair may be a trigger, though it does not sustain the loop.

## Where the time goes

One run, in the calm and about 25 to 33 s after the fault. Counts are from the surviving nodes' `/metrics`.

| | Calm | Collapse | Loop (*read*) |
|---|---|---|---|
| Sessions at nodes | 499 | 2,002 | |
| Guests opened a second | 0 to 4 | 155 | `client/renew.go:111` visits after two late renewals. `neighbour.go:129` doubles the neighbours called. The node passes on its grace only if full: `gateway/keepalive.go:176` |
| Reads a second | 21 | 839 | `gateway/scouts.go:30` tells *every* session that it is blocked, unless full. Each reads through all neighbours: `client/scout.go:117` |
| Probes; lone renewals | 0; 0 | 370; 125 | `client/stall.go:87`, and the scouts |
| Moves a second | 0 | 25 | `client/renew.go:200` |
| Touches a second | 23 | 126 | Each guest needs permits of its own |
| Writes saved a second | 848 | 148 | |
| Log, MB/s; snapshots | 4.0; 0 | 1.4; under 0.001 | |
| Handshakes between nodes a second | 2 | 20 | |

| ms of a core each second | Calm | Collapse |
|---|---|---|
| r1's and r2's nodes (pprof) | 701 | 780 |
| – replicas | 164 | **103** |
| – serving gRPC calls and renewals | 144 | **380** |
| Controllers (perf) | 470 | **961** |
| – HTTP/2 | 93 | 254 |
| – scouts, visits, dials, probes | 0 | 106, 57, 40, 26 |
| – events of doubt | 6 | 19 |

So the remedies cost about 0.7 of a core, on two cores with 0.5 to spare. They need no burst to go on. The controllers' priority of -10 probably makes it worse.

Evictions follow, from 16 s on. An heir whose grants are overdue also earns no permit (*read*: `gateway/upkeep.go:60`, `host/renewals.go:69`), so a slow burst can deal records again.

## One suspect off at a time

`experiments/collapse-switches.patch` is throwaway code, set with `X_OFF=name,name`. Rows but the last two also had `neverfull`. The calm was 62 to 79%. * The host withheld up to 19%.

| Off | Switch | Saved, % |
|---|---|---|
| Nothing | | 16, 8, 35, 14 |
| Repair, splitting and moves of homes | `repair,split` | 12 |
| Giving way | `give` | 6 |
| All evictions of the living | `evict` | 6 |
| Resending by another way, and proxies | `resend` | 10 |
| Stall probes | `probe` | 9 |
| The load's records of doubts | `doubt` | 27 |
| Guests | `guest` | 25 |
| Scouts | `scout` | 29 |
| **Guests, scouts and moves together** | `visit` | **85**, with 10,600 records dealt again; **100*** |
| The gauge's blindness | `blind` | 48, 83*, 100. Only the last had written everything by 50 s |
| That, and late patience | The prototype | Below |

Equal shares for heirs, the backlog of first writes, and nodes' dials were not switched. A smaller burst, of 20,000 records at about 90%, saved 15% blind and 96% with a true gauge.

## The one mechanism

**A full machine says so in advance, and its sessions wait where they are.** `experiments/full-machine-waits.patch` is about 25 lines:

1. The gauge counts withheld time as used, and follows changes of affinity.
2. While full, a node asks its sponsors for the TTL plus 3 s for every session. Existing code then halves the renewals, puts off visits by 3 s and has scouts take turns.

The machine's fixed work so *falls* as it fills. Today patience is asked for only after a gap, by when the sessions have called their neighbours.

| Drill, and calm | Saved, % | All written after, s |
|---|---|---|
| The case, 60 to 65% | 99, 99 | 7, 7 |
| The same drill, 65% | 100 | 11 |
| Ten controllers a site, 66% | 98 | 24 |
| 80%* | 100 | About 50 |
| 70%* | **69**, with 3,900 records dealt again | Never |

The first four ran near the limit at which the plain build recovers, so the evidence is thin.

A variant also counted any node with late timers as full (`blind,quick,pre`). It passed the case three times of three at 63 to 71%, in 21 to 29 s. It recovered in four more runs of four, up to 77%, with no eviction, and in the two that we examined sessions stayed at 440 to 470.
**But it keeps sessions on a lone starved node.** In `starved-sites` it moved 200 and 400 records, and in one run failed 379 writes. The plain build and the patch moved none, so the variant is left out.
Without the gauge, lateness alone recovered five runs of five in that drill, and failed the case twice, once in its set-up. So a quota that the gauge cannot see is still open.

**The price.** A site that dies on a full machine fails over in 5.45 s, against 2.4 to 2.5 s on one that is not (`site-dies`, with the variant; `node-dies` passed). Patience never passes 6 s, and a whole region that falls silent gets none (*read*: `permit/regions.go`).
The fleet of 2 million records would count as full for 2.7% of its machine-seconds. The tests of `strain`, `threads`, `permit` and `host` pass. The simulator and the other cases were not run.

**What it leaves.** A burst costs its heirs' machine some 50 to 140 µs a record (*on paper*, from the runs that recovered). With a quarter of a core to spare, 40,000 records need 8 to 22 s, and last grants did come after 15 s in most runs at 70%.
Pacing cannot shorten that. It needs smaller cells, more heirs' machines, or cheaper sessions. Next we would stop blaming an heir for grants that its cell has yet to send.

## Wrong guesses

We first blamed the bytes on the spare lane, which are no copies, and then the events of doubt, which cost 2% of a core.
