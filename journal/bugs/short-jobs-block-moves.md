# Healthy short jobs kept a cell's homes from moving

- **Found by** an independent model-run test (`cases/moves/short-jobs-block-moves` and `cases/failover/short-jobs-delay-bench`). It came with [the wait for cut owners](moves-keep-cut-owner.md), and was in no release.
- **Showed:** beside 5 to 10 short `kestrel hold` jobs a second, `admin move-home` was refused after 13.8 s, at times with the false reason that the target had no voter to spare. Changes of voters waited 10 s.
- **Cause:** both wait for an owner that says it is cut off. Every session says so until the first answer has reached its site.
- **Fix:** that does not count from a session that attached under 3 s ago, has never been proven, and came with no home. A move whose time runs out says so, and what it waits for.
- **Rejected:** counting only an owner that has been cut off for 0.6 s. A distant site's first answer can take longer, and each move would start that time again.
- **Cost:** an owner that is cut off from its very start can meet one move in its first 3 s.
- **Left:** where owners really keep dying, a move still waits its 12 s and a change of voters its 10 s, and then goes ahead. That can outlast the usual timeout of `move-home`, which is then refused.
- **Tests:** `TestMovesDoNotWaitForAHealthyOwnerThatHasJustBegun`, `TestASessionIsNewUntilAProofAMoveOrTheEndOfItsGrace` and `TestAMoveThatRunsOutOfTimeDoesNotBlameItsTarget`.
