# A repeated restore brings back the records of a home that clients have emptied

- **Found by** an independent model-run test (`cases/backups/repeated-restore-revives-deleted-records`).
- **Showed:** a controller deleted a restored home's only record. The restore was repeated under the same generation with later changes. It exited 0, and the record was back.
- **Cause:** `servesAnEdition` in `control/backup/pages.go` counted a home as served only while it had records.
- **Fix:** an edition without records stamps the home with a number of its own. Only such a home is filled again, and only while it is empty.
- **Failed attempt:** counting every home as served. One that an earlier edition had left empty would never get its records.
- **Cost:** none.
- **Tests:** `TestOnlyAHomeThatHasServedRecordsIsFilledByAnotherEdition`, and the case.
