# A drain that was still waiting overrode its undoing

- **Found by** an independent model-run test (`cases/fleet/waiting-drain-overrides-undo` and `cases/fleet/waiting-drain-by-name-overrides-undo`).
- **Showed:** `admin drain SITE` or `drain --controller` waited for a record without an heir, and `--undo` exited 0. The drain came back, and a healthy owner lost its record.
- **Cause:** both commands counted the records by sending the order again. Numbered attempts stop only late ones, and these were new.
- **Fix:** an order is given once, and waiting only reads. `DrainRequest.watch` counts by a query of the cells, which writes nothing to their logs. The command exits 5 once a named controller is no longer draining, or for `admin drain` once the map has the site in service. A session still repeats its own drain, which no cell saves and which has no undoing in the library. The Python client has no drain.
- **Cost:** a cell whose nodes lack the query cannot be counted, so a waiting drain says unknown until they are upgraded. A caller of the API that polls without `watch` still gives a new order each time.
- **Test:** `TestAWaitingDrainEndsWithItsUndoing` in `internal/control/admin`, and the cases.
