# A restore that began with its cluster could not resume

- **Found by** an independent model-run test (`cases/restore/early-restore-cannot-resume`).
- **Showed:** a restore that was killed just after writing the ledger was then refused for ever: "the generation is spent".
- **Cause:** the root had drawn no incarnation yet. A ledger's line without one means that the cluster has entered the generation.
- **Fix:** a restore waits for the incarnation before it answers at all.
- **Cost:** that wait, in a cluster's first moments.
- **Test:** `TestARestoreWaitsForTheIncarnation`.
