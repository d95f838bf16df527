# Guests took the room that was kept for a dead node's sessions

**Showed:** on crowded cores `clients/full-node-death-keeps-leases` lost 11 of 645 leases.

**Wrong guess:** that [the new rules for leaving a node](../breaking-the-loops.md) had caused it. Release 0.5.0 fails more often.

**Cause:** [the room that a full node keeps](node-death-evicts-sessions.md) was exactly half a node's sessions at three calls each. A session whose node is late
keeps a fourth call open at a neighbour, for 50 renewals. So any lateness took room that the dead node's sessions needed.
`clients/guests-take-room-of-dead-node` stops one survivor for 0.9 s before the death. On idle cores that lost 8 leases, and each survivor refused over 65,000 calls.

**Fix:** a node keeps room for its calls to double: half as many sessions again, at four calls each. Open calls get 33% of memory, so it takes as many sessions as before.

| Option | Why not |
|---|---|
| Doubling within 25% | By arithmetic, a node of 256 MB would take 490 sessions, down from 650 |
| Refuse guests at a full node | They keep the leases while a node hangs |

Runs that failed, on four cores:

| Case | Beside it | 0.5.0 | Before | After |
|---|---|---|---|---|
| `full-node-death-keeps-leases` | One other case | 1 of 2 | 0 of 2 | 0 of 3 |
| | Two or three, with fleets of nine nodes | 4 of 4 | 2 of 4 | 0 of 3 |
| `guests-take-room-of-dead-node` | At most one other case | 2 of 2 | 3 of 3 | 0 of 4 |
| | Two, one with a fleet of nine nodes | 2 of 2 | 1 of 2 | 1 of 3 |

**Cost:** with all floods at once, a node in a cgroup of 256 MiB peaked at 216 MiB, up from 193.

**Left:** the run that failed after the fix lost 6 leases. The leases at all three nodes had fallen into doubt about three times each, so we take it for a fleet that is far short of processors. We did not trace it.
Sessions that moved also filled their first neighbour to the brim before they tried the second, and that one went on refusing calls for over 10 s. They are now [spread](../grown-fleet.md#what-grew-with-the-fleet).

**Test:** `TestSpareRoomHoldsANeighboursSessionsAndAGuestForEach`.
