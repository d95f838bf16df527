# Voters with nearly full disks served, but not after a restart

- **Found by** an independent model-run test (`cases/disks/nearly-full-disks-cannot-restart`).
- **Showed:** a cell served with 1 MB free at two of its three voters, and no more once they were restarted. Under 0.6.0 it serves again.
- **First cause:** a start waited for room for [a copy of the last segment](torn-append-takes-saved-writes.md). It now [does without](start-writes-over-saved-bytes.md).
- **Second cause:** the shortage made a checkpoint of 1.5 MB due. That wrote the last megabyte, and kept it while it waited for more. Its file outlived the restart, so no replica of the node could write the few bytes that opening takes.
  We had wrongly guessed at a checkpoint after the restart. A list of the files in a failing run showed the table there before it.
- **Fix:** a checkpoint that finds no room deletes its tables, and tries again once more is free than it had written. A start first deletes such tables.
- **Cost:** the tables are written again from their start.
- **Tests:** the case, and `TestACheckpointThatDoesNotFitHoldsNoRoom`.
