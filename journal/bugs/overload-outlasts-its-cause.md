# An overload outlasted its cause

- **Found by** the developers, with the ten-core drill of [mass false failovers](mass-false-failovers.md), which has the runs.
- **Showed:** writes fell from 10,560 a second to under 100, in the calm or after the region's return, and stayed there with every core full.
- **Cause:** the calm takes over 90% of the cores. Any burst on top starves those who need most, the leaders and relays, and every remedy then made more work:

| Step | Measured |
|---|---|
| A leader is silent for 1 to 3 s, or reads its heartbeats late and steps down. Others hand over to a voter that seems to reach more | 15 to 20 elections in 10 s, among 16 cells |
| Each site dials the new leader, which is starved by that and is replaced in turn | 14,000 dials in two minutes; 300 connections at one leader |
| One late site of 40 puts the second relay to work for all its cells. Others renew directly, which takes keys | 2,800 datagrams a second in a region, where the calm needs 1,100 |
| Every late node takes three threads, so leaders gain nothing by theirs | 100 threads on 40 nodes |
| Sessions move to neighbours that were first by chance, and those dial all their cells | Six moves a second |

A replica that never caught up was probably a follower of such a cell: each new leader paces it afresh. We did not confirm that.

- **Fix:** a starved cell says so, in its heartbeats, replies and acknowledgements. Loss and dead peers never look like that, so no other fault's timing depends on it. While it does:
  - Relays send it every other digest. Sites use no second relay for lateness, and renew directly only after 3 s of silence.
  - Nodes send it routine writes every 300 ms, wait 2 s longer before they ask again or elsewhere, and keep their reads on the region's hub.
  - Its leader hands over to nobody by choice, and its followers' patience starts at 4 s. That is a larger limit on an existing wait, which we had hoped to do without.
    With the old 2 s, 47 of some 200 campaigns were against a live leader whose 3.1 s were up.
- Only nodes with a cell's replica or a relay take more threads for lateness. A Go session spares a neighbour that does no better, and leaves a blocked node only for one that is twice as fast.
- **Tried first:** with no guests, second relays, direct renewals or extra threads at all, the calm held, and the return still brought the elections. Halving the datagrams alone did not help either.
- **Cost:** a starved leader that dies is replaced after 5.1 s, or 3.1 s with its region, and not 1.1 s. A starved cell's writes take up to 0.3 s longer, and its confirmations 0.2 s.
- **Left:** the fleet still loses up to half of its throughput for a while after the return, 40 s in the worst run, with many leases in doubt. A Python session has no part in this.
- **Tests:** `TestAStarvedCellGetsHalfTheDigests` and `TestASiteSpendsNoRemedyOnStarvedCells` in `internal/core/liveness`, `TestAStarvedGroupIsSentLess` in `internal/net/route`,
  `TestAStarvedLeaderIsKeptUntilItDies` in the simulator, and the drill `starved-return`. The rules for threads, hubs, handovers and the client's neighbours have no test of their own.
