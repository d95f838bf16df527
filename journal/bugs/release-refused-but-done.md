# A release failed for good, it seemed, and the lease did otherwise

- **Found by** the developers, and by an independent model-run test that read the code.
- **Showed:** `Release` returned `ErrRefused`, and the library then released the record. During a handoff it returned `ErrFenced`, and the lease resumed when that was refused.
- **Cause:** the error was that of one attempt, not of what the library went on to do.
- **Fix:** the first is `ErrUnknown`. After the second the lease is released rather than resumed, and a write during a handoff or delete is refused, not fenced (`fenced-lease-resumes`).
- **Cost:** none.
- **Test:** `TestAReleaseIsRepeatedUntilTheCellTakesIt` and `TestALeaseThatIsReleasedDuringAHandoffDoesNotResume` in `client`.
