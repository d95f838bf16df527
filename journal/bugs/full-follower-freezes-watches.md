# A follower with a full disk froze watches

- **Found by** an independent model-run test (`cases/disks/full-follower-freezes-watches`).
- **Showed:** it dropped every append, and answered "no news" for ever. A watch showed 0 of 80 writes, with no error.
- **Cause, fix and cost:** those of [lagging-voter-counts-as-healthy](lagging-voter-counts-as-healthy.md).
- **Test:** `TestAReplicaThatGetsNoEntriesServesNothingAndStillVotes` in the simulator.
