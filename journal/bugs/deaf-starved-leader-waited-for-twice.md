# A starved leader that turned deaf was waited for twice

- **Found by** the developers, who copied [an audit's late failover](../audit-of-the-burst.md#the-miss) into the simulator: the leader's region is deaf, a voter that is needed is cut off for a third of the time, and all nodes run half of the time.
- **Showed:** the median election took 11.6 s, and 197 grants of 200 took over 15 s.
- **Cause:** a starved leader takes silent followers to be there for 5.1 s. When it at last said that it had no majority, its starved followers gave it 5.1 s more, as they would a leader that had stalled.
- **Fix:** a leader that says that it has no majority gets no patience. Our first version also asked that it did not hear the follower. `make audit-patience` on crowded cores then showed the same
  two waits where only TCP was lost: about 12 s without a leader, and late failovers (`TestStarvedFollowersTooWaitOnlyOnceForALeaderWithoutTCP`). Its next run had a leader after about 8 s, and was still late, since that ended the sessions only 10 s later.
- **Two more causes** left elections of up to 13.1 s. A candidate stopped asking for votes when its attempt ran out, so each blip could cost a term. It now asks at every tick for as long as it is one.
  And two voters that stood at once said yes to each other's pre-votes. The better one no longer does.
- **Result:** the median election takes 7.2 s, and the slowest 10.7 s. 12 grants of 200 were still late, by up to 2.8 s.
- **Left:** the leader's own 5.1 s. Followers could cut that short, but a leader that is seconds behind with its reading looks the same to them, and we could not try that on an overloaded fleet. The audit's own run was not traced, so it may have had another cause.
- **That fix caused a bug,** in 3 of 5,000 seeds. A voter made way anew for each repeat of a request, so a candidate that heard no answers kept all others from standing. A vote now holds it back for one attempt only (`TestADeafCandidateHoldsNobodyBack`).
- **Cost:** in an overloaded fleet, a leader whose connections pass nothing for 7.5 s is replaced sooner. That was not measured on a large one.
- **Tests:** `TestAStarvedLeaderThatTurnsDeafIsWaitedForOnlyOnce`, `TestACandidateOutlastsABlipInItsTerm`, and the 13 s in `TestBlipsStillPutOffTheSuccessorOfADeafStarvedLeader`.
