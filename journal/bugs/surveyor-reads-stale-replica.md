# The surveyor read a replica that got no log

- **Found by** an independent model-run test (`cases/failover/surveyor-reads-stale-replica`).
- **Showed:** with TCP alone cut from the leader's region, it never saw the orphans. A standby with room had 3 of 50 records after 45 s.
- **Cause, fix and cost:** those of [lagging-voter-counts-as-healthy](lagging-voter-counts-as-healthy.md).
- **Test:** `TestAReplicaThatGetsNoEntriesServesNothingAndStillVotes` in the simulator.
