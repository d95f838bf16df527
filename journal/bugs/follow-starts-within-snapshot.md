# A followed backup could start within a new home's snapshot

Found by an independent model-run test, by reading.

**Showed.** A home that was added as the backup began would have been restored with only the last part of its records. No release had this.

**Cause.** To begin on a slow link too, the command took its cursor as soon as that had as many homes as the feed began with. A new home counted, though its first pages had been dropped.

**Fix.** The starting cursor takes no position within a snapshot.

**Cost.** None.

**Test.** `TestAFollowedBackupNeverStartsWithinASnapshot`.

`cases/backups/follow-starts-within-snapshot` showed it on real processes: a restore gave 38 of 40 saved records, and no warning.
