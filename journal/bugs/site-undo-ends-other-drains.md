# Undoing a site's drain ended its controllers' other drains

- **Found by** an independent model-run test (`cases/moves/site-undo-ends-other-drains`).
- **Showed:** two controllers had drained, by `Drain` and by name. After `admin drain SITE` and its `--undo`, their records failed back to them.
- **Cause:** `admin drain --undo` sent a plain undo for the whole site (`cli/admin.go`), which clears every drain there. The steward's own undo did not.
- **Fix:** both commands mark their request `off_duty`, so that it is the steward's drain that they make and undo.
- **Cost:** a drain that 0.4.0 made is not known as the site's own, and needs `drain --site SITE --undo`.
- **Test:** `TestUndoingASitesOwnDrainEndsNoOther` in `internal/node/gateway`, and the case.
