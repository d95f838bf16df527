# No followed backup could begin while a home was closed

- **Found by** the developers.
- **Showed:** after a recovery that had lost one home, `backup --follow` exited 4, so the others had only plain backups.
- **Cause:** the command wanted a position in every home before it took the backup.
- **Fix:** after its timeout it goes on without the homes that it cannot read. The backup itself still refuses unless they are closed. Once one opens, it gets a snapshot, as a new home does.
- **Cost:** such a start takes the whole timeout. Until the home opens, status counts it as behind, and a restore names the moment of the backup, though it has the later changes.
- **Test:** `TestAFollowedBackupTakesUpAHomeThatWasClosedAtItsStart`.
