# Permits and sponsors

Package `permit` is to replace the relays of package `liveness`. Its doc has the contract, `timings.go` its 15 durations (`cell/timings.go` has two more), and `testdata/` what it does in each fault.
It is built, and off by default: `KESTREL_PERMITS=shadow` runs it beside the relays, and `obeyed` alone. [What is left](#what-is-left) is at the end.

## The problem

A renewal and its answer pass eight hops through relays, and silence at any looks like the owner's death. Each voter times each session again, and three layers guess whether writes pass.
The excuses for all that took 20 judges of silence and over 200 durations. [Stripping the relays](one-relay.md) of their remedies ended their feedback, but not their false silences.

## Where the parts are

| Part | Code |
|---|---|
| Node: touches, lanes to sponsors, confirmations | `permit.Holder`; run by `host/permits.go` and `sim/permits.go`. It gives the gateway the same `Confirmation` as relays do, so clients are unchanged |
| Sponsor | `permit.Sponsor`; `socket.Backlog` says whether its input is unread or was dropped |
| Cell | `permit.Register`; `cell/permits.go` proposes; `lease/touch.go` is the log's part |
| Shadow | `cell/shadow.go`, `host/shadow.go`; the metrics are `kestrel_permit_*` |
| Checks | `models/permit.pml`; `TestScripts`; `TestNoFaultsMakeTwoBelievers`; `TestSeedsWithPermits`; `go test ./internal/lab/sim -permits` for all scripts |

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where are the sponsors? | One in each of the **cell's** regions. A split that parts an owner from the majority then leaves two with that majority, for far cells too | The three of the owner's home cell: 30 datagrams a site always, where we send 50 when scattered. But a far cell across a split would wait 10 s, not 1.9 |
| Who are they? | A draw among the region's sites, the same for 20 sites in a row. Supports belong to the session, so a guest's node keeps them alive | Supports for each node: a hung node's sessions would race their own withdrawal |
| How does a deaf region fail over in 7 s? | The permit stays 10 s. A node that loses its sponsors gets a **trial** of 4 s, and a full permit only once that is answered. After 4 s unanswered it lets its supports lapse | A permit of 6.5 s for short TTLs. By arithmetic it needs a touch every 2 s, and rides out only 2.8 s without a leader, where this rides out 5.3 |
| 10 s and 3 s | One more touch can arrive after a fault, so the bound is their sum: 13.3 s with drift | 11 s and 4 s, which is 15.3 |
| Is a touch's delay counted? | It names the one before, and the cell dates it from that. `long-delay-keeps-leases` went from 17.0 to 12.0 s | A running estimate of the node's clock, whose errors would add up |
| A replica restarts | It assumes 11.3 s. Any other voter proposes the expiry 1 s after its own dates allow: 11.4 s in all, where the leader restarted 5 s into a TTL of 10 s | Warnings that outlive restarts, as the relays have |
| A home moves | It takes along what its sessions have left, in the field that carried their silence | A new 11.3 s, which took a dead owner past 15 s in the simulator |
| The backbone was down | A voter ignores withdrawals until it has heard a majority for a TTL | Asking the sponsor, which may hear nobody in a healthy fleet. At first the test was `InTouch`, which one slow disk made false: 16.7 s, and now 14.2 |
| A whole machine stalls | A sponsor adds its own lateness to every silence | Only the test for unread input: the senders stall too, and the socket is empty |
| Blocked writes | The sponsor ends the support 3.5 s after the last good renewal, from whichever node, and warns after 0.6 s. Released clients count on that | A timer at the node, which each move restarted: 43 s in `cut-waiters-fail-one-by-one`, and now 15 to 17 |
| Heirs | Sponsors warn 0.4 s before they withdraw. Two warnings, or a touch that is 3 s overdue, bar a session. A padded renewal every 3 s finds narrow links, whose sessions come last | Asking the voters, as `hearsay.go` does |
| A silent sponsor | It is replaced after 2 s if two others answer, and told to keep quiet | If one other answers: a deaf node then dismissed the sponsors that should have ended it, and took 10 s |

## Messages

`go run ./experiments/permits`: the real cores on a virtual clock, five regions of 200 sites, one run each. A tidy controller holds leases in one cell and stands by in half of another region's.
A scattered one holds them in every cell of three regions. Relays are without their remedies. Processor time is that of the cores and codecs alone, on a busy machine, and varies up to fivefold between runs.
Touches and their answers count, but not their replication, nor the relays' probes of leaders.

| Fleet | Sites a cell | Controllers | Design | Messages a site | kB a site | Busiest node's messages | Its share of a core | All nodes' cores |
|---|---|---|---|---|---|---|---|---|
| Tidy | 20 | 1 | Relays | 16 | 2.6 | 1188 | 0.7% | 0.14 |
| Tidy | 20 | 1 | Permits | 34 | 6.0 | 514 | 0.2% | 0.12 |
| Tidy | 20 | 10 | Relays | 28 | 15.6 | 2647 | 6.2% | 1.22 |
| Tidy | 20 | 10 | Permits | 34 | 11.3 | 514 | 0.4% | 0.57 |
| Tidy | 5 | 1 | Relays | 31 | 4.8 | 1669 | 1.8% | 0.41 |
| Tidy | 5 | 1 | Permits | 44 | 7.2 | 514 | 0.3% | 0.23 |
| Tidy | 5 | 10 | Relays | 46 | 24.9 | 2460 | 13.9% | 2.96 |
| Tidy | 5 | 10 | Permits | 44 | 14.9 | 514 | 0.3% | 0.80 |
| Scattered | 20 | 1 | Relays | 19 | 4.0 | 1187 | 1.6% | 0.42 |
| Scattered | 20 | 1 | Permits | 70 | 11.5 | 869 | 0.3% | 0.28 |
| Scattered | 20 | 10 | Relays | 35 | 26.9 | 2648 | 22.6% | 4.85 |
| Scattered | 20 | 10 | Permits | 70 | 23.5 | 869 | 0.4% | 1.34 |
| Scattered | 5 | 1 | Relays | 43 | 9.8 | 1669 | 3.5% | 1.63 |
| Scattered | 5 | 1 | Permits | 130 | 18.2 | 929 | 0.8% | 0.79 |
| Scattered | 5 | 10 | Relays | 80 | 67.9 | 3242 | 21.7% | 12.14 |
| Scattered | 5 | 10 | Permits | 130 | 44.8 | 929 | 1.2% | 4.85 |

**Permits send up to 3.7 times the messages, and win all the same.** The busiest node has a fifth to three quarters of a relay's messages, and controllers add none. A relay needs up to 23% of a core, and no node here over 2%.
With ten controllers they send fewer bytes, of which the padded renewals are 2.4 to 4.3 kB. When every message is 400 ms late they send 1.00 times the calm's, and relays up to 1.11.
Their weak point is the touches of a scattered fleet with small cells: 80 of its 130 messages. Joining the touches of idle links at a sponsor would cure that, and has not been needed yet.

## On real processes

One run each, on two cores of a busy machine. Write gaps at p99, with the drills' default sizes.

| Drill | Relays | Permits |
|---|---|---|
| `region-dark` | 1.77 s | 1.80 s, and see below |
| The same with 5 regions, ten controllers a site, half scattered | 1.82 s | 1.86 s |
| `backbone-split`; `region-cut` | 1.92 s; 1.83 s | 1.94 s; 2.01 s |
| `region-deaf` | 6.70 s | 6.43 s |
| `heirs-die` | 3.63 s | 3.6 to 4.6 s in four runs, and **10.5 s** in one |
| `pause-leader` | No doubt | **334 doubts**, one controller's: its guest's node must first get a permit from the new leader |
| `home-moves`; `clocks-apart` | | **6.2 s; 7.6 s**: the fault comes within 11 s of a move or of all nodes' restart |

An earlier build passed all 22 drills that we tried with permits obeyed, with no violation and no false failover.

Later, `region-dark` took 8.5 s in 6 runs of 12, which also explains that 10.5 s. Followers at rest do not hear each other, so when their leader's region goes dark they are out of touch for a moment,
and they then ignored the withdrawals. It now takes 1.2 s of that. Eighteen runs, three at a time beside other work, took 1.82 to 2.11 s. We had first blamed permits without supports from the sessions' opening.

In the shadow, one run each. The lag is how much later permits would have let an heir act. A sponsor that is cut off itself withdraws from everyone, which is most of the withdrawals, and harmless.

| Drill | Owners that both ended | Mean lag | Ended by only one | Withdrawals |
|---|---|---|---|---|
| `region-dark`, 30 sites, three controllers each | 9 | 1 ms | 0 | 72 |
| `backbone-split` | 2 | -20 ms | 0 | 17 |
| `region-deaf` | 3 | 0.32 s | 0 | 15 |
| `pause-owner`; `heirs-die` | 1; 4 | -20 ms | 0 | 3; 10 |
| `blips`; `rolling-restart` | 0 | | 0 | 0 |

A disagreement is counted only after 8 s, so these short drills could have missed one near their ends.

`squeeze`, with the other cures of overload in place. Before those, all three modes collapsed or failed to set up, and none evicted anyone.

| Mode | Writes saved in the squeeze; after it | Evictions | Withdrawals | Judgements put off for unread input | Permits without supports |
|---|---|---|---|---|---|
| Relays | 3%; 99% | 0 | | | |
| Shadow | 5%; 100% | 0, and permits would have made none | 5 | 529 | 453 |
| Shadow, on a busier machine | 2%; 86% | Both ended one owner in one cell, and permits 2.5 s sooner. The case counted none | 23 | 1,074 | 683 |
| Obeyed | 10%; 98% | 0 | 3 | 317 | 488 |
| Obeyed, on a busier machine | 1%; 100% | **1, which fails the case** | 14 | 646 | 551 |

Each row is one run. Nearly every lease was in doubt during the squeeze. We have not traced the eviction. Our guess is a controller or node that was itself starved for 1.45 s
before any gap had bought it patience. A sponsor that is starved could wait longer, as today's voters do, at the price of slower failovers on a full machine. The reference drill has not been run with permits.

## What is left

With permits obeyed, 95 of the 107 cases of `cases/failover` passed in one run, on three crowded cores. Twelve of those are known issues of the relays, though some of them are races that can pass anyway. These did not:

| Cases | Took | Cause, from reading | Remedy |
|---|---|---|---|
| `heavy-loss-keeps-leases`, `long-ttl-hardly-hears`, `stutter-delays-later-failover`, `moves-keep-cut-owner`; in earlier runs `small-packets-keep-leases` | 17 to 32 s | A small touch passes now and then where no write does, or is answered too late to be of use | After a write that got no answer, pad the touch to its size until a write is saved. Date a permit by the sending of the last answered touch, not by its answer, and let a starved cell not count as serving. Watch `squeeze` |
| `slow-disks-keep-cut-owner`, `slow-disks-keep-late-owner`, `one-slow-disk-delays-failover` | 15 to 19 s | The permit's 10.3 s, and then two slow syncs | Propose an expiry early by the last commit's time. The hold is limited to 0.3 s now |
| `cut-waiters-fail-one-by-one`, `grant-never-reaches-heirs-site` | 15.0 to 17.2 s | Two ends in a row, each a little later than with relays. A queue ignores tiers | Pass over narrow and blocked waiters. Touch at once when a page is due |
| `cut-sites-fail-one-by-one` | 40 s | Not found. The narrow sites may be the healthy heir's sponsors, which makes it narrow too | Replace a sponsor whose lane alone is narrow |
| `unheard-standby-inherits` | | The owner loses only UDP, and goes on under a permit. The case demands its eviction | A new case that accepts an owner which writes |
| `cut-standby-starts-anew-at-neighbour` | No verdict | A known issue of the relays | |

The simulator ran 1,500 seeds with permits. None had two believers or missed a grant. **Seven ended an owner that its checker calls healthy.** The three that we read look like the loss of two sponsors,
whose withdrawal at 1.45 s comes before the node's trial at 1.5 s. A trial after about 0.9 s should cure that, and none of the seeds of `TestSeedsWithPermits` shows it. It would cost two touches for each link after a blip.
A guest's doubt in `pause-leader` needs its node to hold a permit beforehand, or to be handed one.

A second run of those twelve passed `cut-waiters-fail-one-by-one` (13.7 s) and `one-slow-disk-delays-failover` (14.4 s).

Then, before the default changes:

1. Have `squeeze` pass five times in a row. Run the reference in the shadow. Stop if `kestrel_permit_shadow_total` has any `only_withdrawn` or `only_ran_out`.
2. A node's clock now bears on one believer: a permit that names no supports is believed on that clock alone. It counts a suspend, but not a virtual machine that is frozen with its clocks. Say so in `docs/promises.md`.
3. A forced revoke that its owner does not hear of is believed for up to 11 s, not a TTL. `backup.goneAfter` and `gateway.readAfter` should be derived from `permit.Longest`.
4. A missed push is now noticed at the next touch, not the next renewal. If that shows, let the leader tell the heir's node on its stream.
5. `go test ./internal/lab/sim -permits` fails about 20 scripts. Those that we read assert the relays' own rules or times: waits of moves and swaps for silent owners, slow standbys coming last, counts of log entries,
   and an owner that reaches the leader only through a proxy, which now keeps its lease. `sim/health.go` must learn that a stream which stands still costs a lease.

To delete with the switch:

| Where | What |
|---|---|
| `core/liveness` | All of it, into `experiments/`, with the relays' half of `lab/renewalsim`. Placement, search's shards, `gateway/plans.go` and two drills keep off the sites in `relays.Layout` |
| `core/cell` | `hearsay.go`, `witness.go`, `shadow.go`; `timeSilences` and what it calls; `silenceCase`, keeps and lapses in `warden.go`. `permit.Mode` |
| `core/lease` | Nothing that an old log needs. `lapse.go`'s dates, and the branch of `silentClaimants` for `Unheard` |
| `core/replica` | `Vouching`, barriers in the log, `Shifted`, and the waits of swaps and moves for `ExpiryNear` |
| `node/host` | `relay.go`, `shadow.go`'s outcomes, and the relays' half of `renewals.go` |
| `node/gateway` | `paths.go`, which should keep the home cell's sponsors instead, so that a first session needs no trial. `reach.go`, which under permits only probes, and tells clients `Blocked` |
| `core/stream` | `way.go`, `traffic.go` |
| Clients | `unsaved.go`, and the parts of `scout.go` and `neighbour.go` that follow `Blocked`. `stall.go` and `stall.py` stay until a client has a sign of life on its data connection |
| Others | `proto/wire/liveness.proto` but for `Confirmation`; `models/expiry.pml`, `voters.pml`; the drill `relays-die`; `slow-collector-stops-region`, which should slow a sponsor |
