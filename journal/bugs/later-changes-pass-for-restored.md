# A restore claimed changes that it had not restored

**Open.**

- **Found by** an independent model-run test (`cases/backups/later-changes-pass-for-restored`).
- **Showed:** after a finished restore from an earlier copy of a followed backup, the same command with the follower's own files exited 0. It said "restored 2 records", and named the later moment. The cluster had one record, with its old value. Only a note that the homes were "served already" hinted at that, and a harmless repeat prints the same. 0.6.0 refuses.
- **Breaks:** a restore names the moment up to which it has every write, and is refused if a home has other records.
- **Cause:** `servesAnEdition` in `control/backup/pages.go` takes any edition for the one that is asked for, [so that a rehearsal can resume](rehearsal-beside-follower-cannot-resume.md). The command is not told which homes have an earlier one.
- **Test:** the case.
