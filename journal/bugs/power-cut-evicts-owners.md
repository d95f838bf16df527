# A fleet with little time to spare evicts owners as it returns from a power cut

- **Found by** an independent model-run test, with this drill on four cores:

      kestrel drill power-cut --regions 8 --sites 8 --records 80000 --writes 4000 --reads 400 --creates 30 \
          --handoffs 10 --hosts 3200 --queries 110 --client-tls --calm 10s --fault-for 15s

- **Showed:** 11, 1,266 and 3,774 false failovers.

We traced every touch, every expiry and every stream that waited. Cells get leaders 10 to 20 s after their nodes start, and ended sessions 2 to 6 s later.
A profile showed no one cost. Handshakes between nodes were the largest, at a fifth of the nodes' time.

| Cause | Fix | Test |
|---|---|---|
| Handshakes took turns at each read. A node with more than it could do in their 8 s finished none, and began again. One reached no voter of a cell for 20 s | The oldest goes first | `TestANodeWithTooManyHandshakesFinishesThoseThatItHasTimeFor`: 0 of 100 before, and 50 now |
| By reading, they also rested after each 2 ms, and on a busy node a rest lasts until all other work has run | They may then compute for as long as the rest took, up to 0.5 s | None |
| On a swamped node one dial spends the budget of retries for 20 s. The node then pinged no further voter, and a known leader only once in 10 s | A ping without which a touch cannot leave needs no budget | `TestASpentBudgetKeepsNoTouchFromItsLeader` |
| The search for a leader stopped at a voter that the budget had kept it from asking, though the next was connected | It goes on | `TestAVoterThatCannotBeDialledHidesNoneThatIsConnected` |
| Followers ended sessions that their leader was sparing, and the permit that a starting replica assumes was spent on the election | [One budget of patience](swamped-cell-keeps-dead-owner.md) | See that page |

**Cost:** a swamped node may dial up to five voters of each cell in which it has sessions.

Other work filled the machine's other cores, by varying amounts. Every run is listed.

| Build | False failovers |
|---|---|
| Before | 4; 1,257 |
| Pings for touches, with a profiler | 6 |
| And the budget of patience, beside other tests on the same cores | 3,753 |
| All of the table | 5; 1,249; 1,252 |

**The drill still failed.** Each of the last two runs lost one controller's records, 3.4 and 6.5 s after the cell had a leader, going by the first expiries that were proposed. Those runs were not traced.
In the traced one, samples of a voter that had not been reached for 8 s fell to 498, from 2,734 and 9,834 in two earlier runs.

The earlier traces point to what is left. A client that is in doubt tries other nodes. At each, its first touches ask for no time or for a trial, and a useful permit takes three commits in a row. A starved cell needs seconds for each, and can end the session first.

`kestrel drill blackout` also cuts the controllers' power. With the same flags and only the pings for touches, it passed its one run: every record was written again 26 s after the nodes had started, and none moved twice.

## A second trace

| Cause | Fix | Test |
|---|---|---|
| Sponsors heard a controller that was going from node to node, and missed it again. That cancelled its permit from the cell's return, and it was ended after 4 s | In a starved cell, withdrawals count only once the session has had a permit since the return, or after 10 s | `TestAStarvedCellGivesEachSessionAPermitFromItsReturn` |
| [Spared sessions asked for no time](spared-session-asks-for-nothing.md) | See that page | |

**Cost:** a dead owner of a starved cell that has been away is replaced 10 s after its return, and not 4.

| Build | Other cores | False failovers |
|---|---|---|
| Before these two, traced | Full | 21; 0; 4,997 |
| With them, traced, and sharing its cores with a build | Full | 1 |
| With them, five runs at once on four cores each | Partly idle | 0 in all five, which passed |

**Left:** a session whose first touch takes over 10 s from its cell's return is ended. The cell cannot tell it from a dead one, and owes a grant in 15 s.
