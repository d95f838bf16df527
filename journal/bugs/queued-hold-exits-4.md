# `hold` failed if it was stopped before its program had started

- **Found by** the developers, by reading.
- **Showed:** `hold --wait -- PROGRAM` exited 4 on SIGTERM while it was queued, where the manual says 0. So did any `hold` that was still connecting, and `standby` had the same code.
- **Cause:** the signal ended the acquire or the opening of the session, and that call's error became the command's.
- **Fix:** both commands drop the error once they have had a signal.
- **Cost:** exit 0 after a signal does not say whether the program has run. The `granted` event does.
- **Tests:** `program-queued` and `stop-unopened` in `TestPlainCluster`.
