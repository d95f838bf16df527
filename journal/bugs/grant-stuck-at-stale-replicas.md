# A grant was stuck behind two replicas that got no log

- **Found by** an independent model-run test (`cases/failover/grant-stuck-at-stale-replicas`).
- **Showed:** a waiter's subscription went to and fro between the two, and it had no grant in 45 s. Now it has one in about 9 s.
- **Cause, fix and cost:** those of [lagging-voter-counts-as-healthy](lagging-voter-counts-as-healthy.md).
- **Test:** `TestAReplicaThatGetsNoEntriesServesNothingAndStillVotes` in the simulator.
