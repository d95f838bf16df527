# A crowded node that stopped in order cost its sessions their leases

- **Found by** `cases/clients/orderly-stop-of-crowded-node`, when it shared its cores.
- **Showed:** up to 487 of 1,000 leases were lost.
- **Cause:** the node waited only until its sessions had been told to move. Each then had one TTL to open at another, and a thousand take longer on a full machine.
- **Fix:** the node renews them until they have moved, for its 3 s at most, and asks their sponsors for the most patience.

| Build | Copies on two cores | Runs that lost leases |
|---|---|---|
| Before | 2; 3 | 1 of 2; 1 of 6 |
| The node waits | 3; 4 | 1 of 9; 2 of 4 |
| And asks for patience | 4 | 1 of 8, with 22 leases. Not traced |

- **A second cause,** traced in a run that lost 5 leases: only a renewal carries the request for patience. The node sent sessions away at once, and their client was then so busy that five sent no renewal within their TTL.
  The node now waits for one more renewal of each session, or for 1 s, before it sends any away.
  With two copies on two cores, 1 run of 5 lost leases before that, and 1 of 17 after. That one lost 320, and was not traced.
  With builds, simulations and a flood of searches on those cores too, at least 6 runs of 10 failed, and five of those had expiries even before the stop.
- **Cost:** a stop takes up to 0.2 s longer, or 1 s if a session has just fallen silent. An owner that dies while its node stops keeps its records for up to 6 s. A node whose sessions have nowhere to go takes the whole 3 s to stop.
- **Tests:** `TestAStoppingNodeRenewsASessionUntilItHasMoved` and `TestAStoppingNodeSendsNobodyAwayWhileAnotherMayYetRenew` in `internal/node/gateway`, and `testdata/lateness.txt` in `internal/core/permit`.
