# A session that closed while it was cut off never sent its cancels

- **Found by** an [independent model-run test](../audit-of-0.8.0.md), with what is now `cases/cancels/close-drops-its-cancels`. 0.7.0 has it too.
- **Showed:** the record of a failed acquire stayed in the caller's pool, and failed back to its next session, though the process and its client had run on.
- **Cause:** a cancel was repeated only for the life of its session.
- **Fix:** the client goes on with it, one at a time. `TestACancelOutlivesItsSession` shows it.
- **A wrong guess:** the first fix left out sessions with receipts, which end with the program's session too. So Python and Java still failed. The scene now holds in all three languages, in one run each.
