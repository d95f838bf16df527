# A restore claimed changes that it had not restored

- **Found by** an independent model-run test (`cases/backups/later-changes-pass-for-restored`).
- **Showed:** after a finished restore from an earlier copy of a followed backup, the same command with the follower's own files exited 0. It said "restored 2 records", and named the later moment. The cluster had one record, with its old value. Only a note that the homes were "served already" hinted at that, and a harmless repeat prints the same. 0.6.0 refuses.
- **Breaks:** a restore names the moment up to which it has every write, and is refused if a home has other records.
- **Cause:** `servesAnEdition` in `control/backup/pages.go` takes any edition for the one that is asked for, [so that a rehearsal can resume](rehearsal-beside-follower-cannot-resume.md). The command is not told which homes have an earlier one.
- **Fix:** the node lists the homes that serve another edition. The command names them, and leaves them out of what it says is of the file's moment. If it filled no other home, it says that it restored nothing, and exits 4.
- **Cost:** a rehearsal that is repeated after all its homes are served, while the first cluster writes on, exits 4 too.
- **Tests:** `TestAFollowedBackupRestoresTheLatestWrites`, and the case.
