# A home that is restored under the present generation escapes its feeds and followed backups

- **Found by** an independent model-run test (`cases/restore/restore-of-opened-home-escapes-feeds`, expected to fail).
- **Shows:** after `restore --home`, another home is opened empty, and is later filled from the same file under the same generation. A running feed gets neither its records nor `COMPACTED`, and `backup --follow` stays at `behind=0`.
  A restore of that backup lost 5 of 5 records: four are missing, and one that had changed owner comes back at its version with an empty value. 3 runs of 3, with no fault.
- **Breaks:** a consumer "whose home has been restored" [gets `COMPACTED`](../../docs/feed.md#how-long-a-consumer-may-be-away), and at `behind=0` a restore [loses about a second of writes](../../docs/backup.md#following).
- **Cause:** a restore makes no events, so only the leap of the home's revision tells consumers. `beginRestore` in `internal/core/lease/backup.go` takes `max(h.Revision, page.Revision)`, where the page's comes from the generation's floor and the backup.
  A home that was opened, added or recovered in this generation is there already, so nothing leaps.
- **By reading,** the same holds for a home that was added by hand before its restore, and for one that was recovered and emptied since.
- **Open.** Suggested fix: let the revision leap from the home's own. `closeHomes` can take `state.Revision + leap` into its maximum, which needs no new format.
