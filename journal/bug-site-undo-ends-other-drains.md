# Undoing a site's drain ends its controllers' other drains (open)

- **Found by** an independent model-run test (`cases/moves/site-undo-ends-other-drains`).
- **Showed:** two controllers had drained, by `Drain` and by name. After `admin drain SITE` and its `--undo`, their records failed back to them.
- **Cause:** `admin drain --undo` sends a plain undo for the whole site (`cli/admin.go`), which clears every drain there. The steward's own undo no longer does.
- **Fix:** none yet. Saving drains by name in the cell, which `cases/failover/drain-forgotten` needs too, may cure it.
- **Cost:** none.
- **Test:** the case, which is expected to fail.
