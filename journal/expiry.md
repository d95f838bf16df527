# Expiring a session without two believers

## The problem

In etcd the leader alone times leases, so a new leader restarts every TTL and the gap is an
election *plus* a TTL. We wanted them to overlap, and still wanted the old owner to stop believing
before anyone else starts.

## The design

Every voter times every session. A session expires on a majority of reports of silence; a
controller believes for a TTL from the sending of a renewal that a majority acknowledged. The two
majorities meet in a voter, and a voter that has reported acknowledges nothing until the log starts
a new *round* for that session. Rounds are log indexes.

Elections follow the same pulses. Each voter knows which live voter has the best log and rank, so
one stands 1.1 s after the last word from the leader and there is no split vote to wait out. In the
drills the election is over about half a second before the TTL, so it adds nothing to the gap.

## Three holes that the first argument missed

| Hole | Options | Chosen |
|---|---|---|
| A voter reports, restarts, has forgotten, and acknowledges while its report still counts | Sync reports to disk (a stalled disk would then block expiry); or void them | A restarted voter acknowledges nothing until it has committed an entry that starts a new round for all sessions |
| Voters change. A removed voter and two that lag make a majority for the owner, while the new set reports | Count acknowledgements under both sets; or pause | A voter with an unapplied change in its log acknowledges nothing, acknowledgements add up only under one view of the voters, and a change restarts the timers [that it makes unsafe](changing-voters.md#timers) |
| A home moves. The old cell still acknowledges the session while the new one expires it | End all leases at a move; make every owner confirm before the freeze; or treat the freeze like a change of voters | The freeze is such a barrier. Afterwards an acknowledgement extends no lease until the owner has read the notice, and the new cell starts a fresh timer |

One counter for the whole cell would have been simpler than a round for each session, but then each
keep voids every expiry in flight, and one flapping session could hold up a region's failover.

## Smaller choices

- A voter notices that it has lost touch only 0.7 s after the fact. It takes that time back from
  its count, or an owner would have under a second to be heard after a split heals.
- A new voter starts its timers afresh, so the leader puts off moving a vote for up to 8 s while an owner is
  unheard. Otherwise a series of changes could keep a dead owner's leases past the 15 s.
- An expiry only marks sessions as ended. Deals of 2,048 records follow, proposed in the same round,
  so no step does unbounded work and the gap has no extra round trip.
- An operator's forced revoke is the one grant that does not wait for the owner's belief to end. The
  fence still stops its writes.
