# A voter that replays a long log forgets permits

- **Found by** an independent model-run test.
- **Shows:** an owner's node loses TCP and keeps UDP, and one follower restarts with more log than it may hold in memory. A waiter was granted the record while the owner believed for 2.2 s more.
- **Cause:** the replica applied that log in its constructor, before the cell had set the hook for touches. Ignorance was inferred from two indexes that were made for moves, and zero meant that nothing had been missed.
- **Fix:** the lease state gets its `Timer` when it is made, and tells it of each checkpoint, attach, touch and arrival as that is applied.
  The register keeps the index up to which it has seen a session's permits. If the log has a later one, it assumes the longest. `belief.go` has all that decides when a lease may end, apart from the rules for patience.
- **Cost:** none measured.
- **Wrong turn:** we first took a session's round for the index of its last permit. A change of voters raises every round, so each one bought dead owners 11 s. The simulator caught that.
- **Tests:** `TestAVoterThatReplaysALongLogKeepsItsPermits` shows two believers in every run of the old code, where the case did only now and then. A third of the simulator's seeds now restart that way. Also `TestAPermitThatARegisterHasMissedIsTheLongest`, and variant 11 of `permit.pml`.
