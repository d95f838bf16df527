# An acquire that was given up was sent all the same

- **Found by** an independent model-run test (`cases/history/cancelled-acquire-granted`).
- **Showed:** behind 60,000 writes, 3 of 3 cancelled calls came to own their records.
- **Cause:** the request stayed in its lane, and its cancel overtook it by more than the receipts last.
- **Fix:** a call that gives up takes its request out of the lane. For one that has left, see [late-acquire](late-acquire.md).
- **Cost:** none.
- **Test:** `TestAnAcquireThatIsGivenUpBeforeItLeavesNeverDoes` in `client`.
