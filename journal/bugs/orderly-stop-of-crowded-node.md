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
- **A third cause,** from a timeline of each process: all sessions moved at once. That made the client and both neighbours late, so nearly every session also became a guest at the other neighbour.
  The node left after its 3 s in the middle of that. It now sends away 32 at a time and serves the rest meanwhile. After 5 s, or 2 s in which none has moved, the rest go together. The last then get the 3 s.
  With two copies on two cores, ten runs had 305 to 1,475 doubts each before that, and eight had 0 to 254 after. None of the 18 lost a lease, so the doubts are all the evidence.
- **Left:** with three copies on two cores, the cores are full before the stop. Only about half move in the 5 s, and the rest meet the old crowd. Three such runs lost no lease, but in five of six others hundreds were still in doubt 9 s after the stop began.
- **Cost:** a node with 1,000 sessions takes 6 to 8 s to stop, and not 3. Any other stop takes up to 0.2 s longer, or 1 s if a session has just fallen silent. An owner that dies while its node stops keeps its records for up to 6 s. A node whose sessions have nowhere to go takes the whole 3 s to stop.
- **Tests:** `TestAStoppingNodeRenewsASessionUntilItHasMoved`, `TestAStoppingNodeSendsItsSessionsAwayAFewAtATime` and `TestAStoppingNodeSendsNobodyAwayWhileAnotherMayYetRenew` in `internal/node/gateway`, and `testdata/lateness.txt` in `internal/core/permit`.
