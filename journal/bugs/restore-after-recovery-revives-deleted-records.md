# A restore that was repeated after a recovery brought deleted records back

- **Found by** an independent model-run test.
- **Showed:** a cluster was restored, a client deleted a home's last record, and the home's cell was recovered with nothing lost. The same `restore` command then exited 0, and the record was back.
- **Cause:** a restore knows the homes that it has filled by their stamp. A recovery puts its own stamp in that place, so the emptied home passed for one that the restore had yet to reach.
- **Fix:** a recovery's floor is the epoch of its homes, so the epoch shows that a home was recovered under the restore's generation. The restore refuses to fill such a home, and asks for a new generation.
  A home that the recovery left closed, or that `open-home` opened without a copy, is filled as before. No format changes.
- **Cost:** an empty home that was recovered under this generation needs a new one even if the restore had never reached it.
- **Test:** `TestAnEmptiedHomeIsNotFilledAgainAfterItsRecovery`, and the case of this name.
