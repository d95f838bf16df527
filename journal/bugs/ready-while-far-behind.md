# A restarted node was ready with 30 s of copying ahead

- **Found by** an independent model-run test (`cases/disks/ready-while-far-behind`).
- **Showed:** `/readyz` and status went by the right to vote, which a mark gives at once. A rolling restart would have gone on.
- **Cause, fix and cost:** those of [lagging-voter-counts-as-healthy](lagging-voter-counts-as-healthy.md).
- **Test:** `TestARestartedReplicaLagsUntilItHasCaughtUp` in the simulator.
