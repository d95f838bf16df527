# A cancelled acquire made its caller the owner by failback

- **Found by** an independent model-run test (`cases/history/cancel-beside-close-fails-back`). It was a regression from 0.6.0, and in no release.
- **Showed:** the cancel of a granted acquire came between its session's end and the deal. The record's waiter was dead. The caller started again, and the record failed back to it, in 3 runs of 3.
- **Cause:** the cancel struck its origin from what the record remembers, and then passed the record to the waiter. That grant was unheard, and noted the origin anew. The waiter's end put it back.
- **Fix:** it is struck again after the record has passed on, from format 7.
- **Cost:** none.
- **Left:** the record [stays in the caller's pool](late-cancel-leaves-callers-pool.md).
- **Tests:** the case, and `TestACancelBetweenAnExpiryAndItsDealLeavesNoFailback`.
