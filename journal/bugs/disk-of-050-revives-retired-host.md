# A disk from before the upgrade revived retired hosts

- **Found by** an independent model-run test (`cases/releases/disk-of-050-revives-retired-host`).
- **Showed:** a site that went back to a disk of 0.5.0 flagged searches for a host that had retired since, until `--forget-silent`.
- **Cause:** the old disk's roll was enrolled afresh, and nothing said that a later roll had been.
- **Fix:** the amendment that enrols a roll leaves a mark in the list. A node that finds the mark drops what only its roll calls for. The mark is an ordinary strike, so it needs no format.
- **Cost:** one listing for each site. Release 0.6.0 left no mark, so a site whose roll that converted is still flagged the first time.
- **Test:** `TestARollThatIsReadAgainRevivesNoRetiredHost`.
