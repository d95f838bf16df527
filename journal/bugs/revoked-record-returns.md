# A revoked record failed back to its owner at once

- **Found by** an independent model-run test (`cases/moves/revoked-record-returns`).
- **Showed:** a controller with `Failback`, in a pool without a standby, got back the records that `kestrel revoke` had taken.
- **Cause:** since [orphans fail back](failback-skips-orphans.md), any orphan went to the controller that had last chosen it, however that had lost it.
- **Fix:** a revoke ends that controller's claim to the record and its bundle. Entries of earlier releases replay as before.
- **Cost:** none.
- **Test:** `TestARevokedRecordDoesNotFailBack` in `internal/core/lease`.
