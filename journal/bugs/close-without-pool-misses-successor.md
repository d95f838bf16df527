# A release during a close missed the successor, or split a bundle

- **Found by** an independent model-run test: `cases/clients/close-without-pool-misses-successor` and `refused-handoff-splits-closing-bundle`.
- **Showed:** a controller without a pool called `DrainTo` and then `Close`, and answered each recall with `Release`. 744 of 1,000 records had no owner. And a lease that was released while its bundle's handoff was being refused left alone.
- **Cause:** [leaving such a release to the close](close-frees-released-records.md) was done only for a session with a pool, and only where the release was sent at once.
- **Fix:** one rule (`goesWithClose`) holds in both places. It also covers a session that has named a successor, and a bundle that was pushed.
- **Cost:** `Release` during such a close says `ErrUnknown`, where it returned nil.
- **Test:** `TestALeaseThatIsReleasedDuringACloseGoesToTheNamedSuccessor` and `TestALeaseThatIsReleasedBehindARefusedHandoffGoesWithTheClose`.
