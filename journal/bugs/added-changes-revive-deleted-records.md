# Adding a backup's changes to a restore brought deleted records back

- **Found by** an independent model-run test (`cases/backups/added-changes-revive-deleted-records`).
- **Showed:** after a restore with `--without-changes`, a controller emptied the home. The same restore with the changes exited 0, and the record was back.
- **Cause:** [an earlier fix](repeated-restore-revives-deleted-records.md) compared only editions that have changes. The backup without them counted as another one, which may fill any empty home. The other order had the same fault.
- **Fix:** that restore is refused, as it already was while the home had records. The message says to name a new generation.
- **Cost:** a home that was empty in the backup without its changes looks the same, and so needs a new generation too.
- **Tests:** `TestAnEmptiedHomeIsNotFilledAgainByAddingOrOmittingTheChanges`, and the case.
