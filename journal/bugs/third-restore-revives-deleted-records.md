# A third restore under one generation brought deleted records back

- **Found by** the developers, from a lead that an independent model-run test had read in the code.
- **Showed:** a followed backup was restored without its changes, and a controller deleted a home's only record. A restore with changes in which the home was empty followed, and then one with earlier changes. Both exited 0, and the record was back.
- **Cause:** the second restore had nothing to overwrite, so it stamped the home anew, as left empty by an edition. [Such a home may be filled](repeated-restore-revives-deleted-records.md).
- **Fix:** no edition stamps a home anew that has been served from the same backup under that generation. The third restore is refused, as it was without the second.
- **Cost:** a home that was empty in the plain backup also needs a new generation to be filled from its changes, even after an empty edition.
- **Tests:** `backups/third-restore-revives-deleted-records`, and `TestAnEditionWithoutRecordsLeavesTheStampOfAnEmptiedHome`.
