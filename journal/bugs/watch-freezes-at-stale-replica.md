# A watch froze at a replica that got no log

- **Found by** an independent model-run test (`cases/failover/watch-freezes-at-stale-replica`).
- **Showed:** with TCP alone cut from the leader's region, a watch stayed at an old version for over 30 s.
- **Cause, fix and cost:** those of [lagging-voter-counts-as-healthy](lagging-voter-counts-as-healthy.md).
- **Test:** `TestAReplicaThatGetsNoEntriesServesNothingAndStillVotes` in the simulator.
