# Released records used up their label for good

- **Found by** an independent model-run test.
- **Showed:** after 1,000 records with a label had been released, nobody could create a bundle of 30 under it.
- **Cause:** a release left the label, and the limit counts every record of the tenant that has it.
- **Fix:** a release that leaves a record free clears its label. Records that another session of the tenant holds, or lost, still count: lots of one label merge when one session comes to hold both. A limit for each session would have to refuse that failover, or break the limit, so this is kept, and the manual says it.
- **Cost:** a released record shows no label, and has none when it is next acquired unless one is given.
- **Test:** `TestReleasedRecordsDoNotCountAgainstTheirLabel` and `TestALabelsLimitCoversAllThatOneHeirMayGet` in `internal/core/lease`.
