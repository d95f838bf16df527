# A repeated restore brings back the records of a home that clients have emptied

- **Open.**
- **Found by** an independent model-run test (`cases/backups/repeated-restore-revives-deleted-records`).
- **Showed:** a controller deleted a restored home's only record. The restore was repeated under the same generation with later changes. It exited 0, and the record was back.
- **Cause:** `servesAnEdition` in `control/backup/pages.go` counts a home as served only while it has records.
- **Test:** the case.
