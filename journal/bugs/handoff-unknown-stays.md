# A lease resumed after an unknown handoff

- **Found by** an independent model-run test (`cases/history/handoff-unknown-stays`).
- **Showed:** the old owner still held the record 25 s later.
- **Cause:** the cell's refusal came after the caller had given up, and restored the lease.
- **Fix:** a departure whose caller has been told "unknown" ends in a release to the pool. A lease that is refused a handoff while in doubt, and never resumes, has no event after `Released`.
- **Cost:** none.
- **Test:** `TestALeaseDoesNotResumeAfterAnUnknownHandoff` and `TestOnlyResumedFollowsReleased` in `client`.
