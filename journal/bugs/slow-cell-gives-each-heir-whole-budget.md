# A slow cell gave each heir its whole budget for first writes

- **Found by** the developers, on virtual time, in a cell that commits 2 MB a second.
- **Showed:** 19 to 32 MB of first writes reached the leader at once, and no touch was answered for 9 to 15 s. The cell proposed to end all its heirs.
- **Causes:** a follower's page replaced the credit that the leader had named a second before. The count of senders lapsed between two commits, so the budget was divided by one. And the budget was forgotten after a lull of a second.
- **Fix:** the leader's credit stands for 10 s, a stream counts while it waits for an answer, and the budget outlasts a burst by 10 s. See [a burst in a slow cell](../a-burst-in-a-slow-cell.md).
- **Tests:** `TestAPageDoesNotUndoTheCreditThatASlowLeaderHasNamed`, `TestStreamsStillShareTheBudgetWhenACommitTakesSeconds` and `TestFirstWritesHoldUpTouchesOnlyForSoLong`.
