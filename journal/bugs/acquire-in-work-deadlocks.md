# An acquire under a lease's context stopped its session for good

- **Found by** an independent model-run test (`history/acquire-in-work-deadlocks`), after `history/checked-work` hung. No release had it.
- **Showed:** an acquire or a create with a lease's context, as in `Work`, never returned, and the session's leases ran out.
- **Cause:** the fix of `clients/second-acquire-loses-place` moved the look at the caller's context under the session's lock. A lease's context takes that lock, to read the clock.
- **Fix:** the context is read before the lock. The client's other uses of a caller's `Err` and `Cause` are outside it.
- **Cost:** none.
- **Test:** the case and `TestAnAcquireWorksUnderALeasesContext`.
