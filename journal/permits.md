# Permits and sponsors

Package `permit` replaced the relays. Its doc has the contract, `timings.go` its durations, and `testdata/` what it does in each fault.
[The second version](#the-second-version) and [what is left](#what-is-left) are at the end.

## The problem

A renewal and its answer pass eight hops through relays, and silence at any looks like the owner's death. Each voter times each session again, and three layers guess whether writes pass.
The excuses for all that took 20 judges of silence and over 200 durations. [Stripping the relays](one-relay.md) of their remedies ended their feedback, but not their false silences.

## Where the parts are

| Part | Code |
|---|---|
| Node: touches, lanes to sponsors, confirmations | `permit.Holder`; run by `host/permits.go` and `sim/permits.go`. It gives the gateway the same `Confirmation` as relays do, so clients are unchanged |
| Sponsor | `permit.Sponsor`; `socket.Backlog` says whether its input is unread or was dropped |
| Cell | `permit.Register`; `cell/permits.go` proposes; `lease/touch.go` is the log's part |
| Checks | `models/permit.pml`; `TestScripts`; `TestNoFaultsMakeTwoBelievers`; the simulator |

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

## At size

The first version against the relays, in turn on 32 quiet cores, three runs each.

| Reference drill | Doubts | Write gap p99, s | Stall p99, s | Nodes' cores |
|---|---|---|---|---|
| Relays | 157,537; 39,954; 47,129 | 5.09; 2.61; 2.52 | 1.77; 0.77; 0.79 | 22.0 to 22.8 |
| Permits | **0; 0; 0** | 2.89; 2.83; 2.51 | 1.15; 1.28; 1.41 | 22.5 to 23.9 |

Neither had a false failover. The [400 sites of ten controllers](many-controllers.md) were spoilt: the host withheld 25 to 160% as much time as it gave, and two runs of each timed out.
In the third, relays had 1,004,615 doubts and permits 8,306, with gaps of 6.6 and 7.1 s. The shadow's disagreements were never counted at size.

## The second version

The first failed 17 of the 111 cases of `cases/failover`, nine of which the relays failed too. We had guessed that small touches pass where writes do not, and planned to pad them.
A trace of every touch, answer and expiry showed other causes, and no touch is padded. Figures are single runs on a crowded machine. The rules were added in a few batches, so each gain is attributed by its trace.

| Rule | What it cured |
|---|---|
| **The time belongs to the session.** A guest, or a session that has just moved, earns only trials. A node that is narrow and stuck says so at once | Most late failovers: each hop to a neighbour had bought a new 10 s. `grant-never-reaches-heirs-site` 15.3 to 5.3 s; `cut-sites-fail-one-by-one` 15.5 to 6.2; `stutter-delays-later-failover` 17.2 to 12.6 |
| **A lossy way proves only the past.** There a permit counts from when the node began to wait, or the session's writes did. After a lapse it earns trials | An owner in doubt gives up its write, a late answer revives it, and so on for ever. `long-ttl-hardly-hears` 32 s to 13.3, 13.4 and 14.1 |
| **Ask before the doubt.** The trial goes after 0.7 s of silence, not 1.5, and the node keeps its old permit beside it. Sponsors that fail twice are not named for 10 s | Doubt when two sponsors stall. It costs a touch for each owner's link in a blip |
| **A permit with supports replaces its node's earlier ones** | A first trial, or a standby's permit with other sponsors, delayed a later failover by up to 10 s. One such session sets a drill's p99. The model holds in 22 million states, and finds two believers if the node waits for the answer before it obeys the new supports |
| **A home takes its supports along**, and the time for which its old cell has served | `moves-keep-cut-owner` 19.2 to 6.9 s; the drill `home-moves` 6.2 to 1.9 |
| **Slow disks cost no permit time.** Touches do not wait for each other, and count from their arrival in the log. An expiry is proposed early by what a commit takes over 3 s. A touch that asks for nothing voids none | `slow-disks-keep-cut-owner` 18.1 to 11.4 s; `slow-disks-delay-long-ttls` 23.1 to 12.6 |
| **A cell blames nobody for its own outage.** It serves only from its term's first entry. Withdrawals from an outage wait. A stale touch gets time for the next | Healthy owners that were ended just after a heal: 7 in 1,500 seeds before, none in 800 after |
| **A starved cell in which most sessions are late counts an eighth of its time** | In `squeeze` an owner was ended while its good touch had been on its way for 3.8 s |

### What failed

- *Telling loss by the share of answers.* A stall looks the same. Gaps in a lane's numbers tell them apart, but a paused node's burst of answers can arrive out of order, and that evicted a healthy waiter in the simulator. A late number now clears the verdict.
- *A second of grace for every touch that shows a new answer.* A blocked owner with a long TTL touches each second, and was never ended. There is now one grace, and only after an outage.
- *Counting half of any starved cell's time.* A starved cell that loses its leader then took over 17 s, not 15.5.
- *A running estimate of the node's clock* would shorten touches. It was not built: after a frozen virtual machine it would stay wrong.
- Two outages of 7 s, 0.5 s apart, began to evict a TTL of 10 s. Over 100 phases, both versions evict in 3, and neither does at 0.6 s. The test now sweeps the phases.

## What follows from promise 3

- **Heavy loss evicts an owner soon after a saved write.** The cell cannot know whether its answer arrived. If none has for 10 s it must act, and only the next message could show otherwise, which loss may delay for any time.
  So some such evictions cannot be avoided. Ours come 4 to 10 s after a write, and may be more than need be.
- **Blips or outages that pass no exchange for 11 s evict a long TTL**, since they look like a lasting cut. Two of 7 s, half a second apart, are 14.5 s.
  The cell must learn within that half second that the owner hears it, which takes any design a round trip or more. Ours takes 2.5, or up to 0.52 s in `TestTwoOutagesInARowEvictNoLongTTL`. A better one would only move the edge.
- **An heir whose grant does not arrive must go.** Nobody can write the record meanwhile, and the next heir is owed it within 15 s.
  That it loses its other leases in that cell too is our choice: sessions are timed, and not records.
- **A writer that cannot get its one large write through must go** (`narrow-voters-evict-writer`). In our trace it had saved nothing for 20 s. The small writers kept their leases. That the cell cannot save it is [a fault of its own](bugs/narrow-voters-evict-writer.md).
- **A power cut of all voters starts the 15 s anew.** The promise is to a controller that can reach a majority, and no clock that we may trust outlasts the cut.
  A restarted voter must assume that an owner with a TTL of 10 s was confirmed just before it.

## What is left

- The second version has not been timed at size by itself.
- On lossy ways the bound was likely and not certain. [A third version](lossy-ways.md) replaced the rule for lapses.
- After all voters restart, a failover waits up to 11.3 s, since no replica knows the permits.
- A stream hardly works at round trips of 2 s: it is left for another way before its answers come. Each way now gets more time than the last, which has not been measured alone. [One cause](bugs/slow-disks-keep-late-owner.md) was in the transport.
- Renewals are 200 ms apart whatever the TTL, and elections do not follow it. Only the trial's time does.
- `one-slow-disk-delays-failover` took 16.7 and 19.3 s in two runs of four. The first expiry was proposed late, which points to the election.
- On a crowded machine a stalled Go session sometimes called itself well again just as its echo's time ran out, and kept its record for over 30 s. An error at the deadline now counts as no answer.
  Eight runs passed after that, but none met such an error, so the cause is a guess. It came back, and had [another cause](bugs/small-probe-ends-stall.md).
- `healed-split-evicts-long-ttls` lost one or two leases in 81, 2.7 s after the heal. A cell seems to serve for 2 s into an outage, so service from before a long one no longer counts.
  It still failed two runs of seven. Now no time counts while every session is late, and five runs of five pass.

`squeeze` passed five times in a row before those last two changes, with no eviction, and 88 to 100% of writes saved afterwards.
