# A session's second `Acquire` lost its place

- **Found by** an independent model-run test: `cases/clients/second-acquire-loses-place`.
- **Showed:** two callers of one Go session waited for a record. When the first gave up, the second went behind controllers that had come later.
- **Cause:** a session has one place in a record's queue, and its first caller cancelled that.
- **Fix:** a caller that gives up leaves the place to another that waits on the same terms.
- **Not covered:** a caller with other terms (a label, `IfExists`, a request behind a plain acquire) still queues anew, since the place would grant it what it did not ask for.
  `TestASecondAcquireWithOtherOptionsStillLosesThePlace` shows it.
- **Cost:** that one may hear of a grant up to 200 ms late.
- **Test:** `TestASecondAcquireKeepsThePlaceOfOneThatGivesUp`.
