# A session that closed while it was cut off never sent its cancels

- **Found by** an [independent model-run test](../audit-of-0.8.0.md), with the scene `close` of `experiments/audit080/late-cancels`. 0.7.0 has it too.
- **Showed:** the record of a failed acquire stayed in the caller's pool, and failed back to its next session, though the process and its client had run on.
- **Cause:** a cancel was repeated only for the life of its session.
- **Fix:** the client goes on with it, one at a time. A sidecar keeps its receipts as before. `TestACancelOutlivesItsSession` shows it.
