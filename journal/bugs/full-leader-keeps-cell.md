# A leader with a full disk kept its cell

- **Found by** an independent model-run test (`cases/disks/full-leader-keeps-cell`).
- **Showed:** its checkpoint waited for room, so it answered every command "busy". With no write pending it did not count as stalled. Nothing was saved for 44 s.
- **Cause, fix and cost:** those of [lagging-voter-counts-as-healthy](lagging-voter-counts-as-healthy.md).
- **Test:** `TestAVoterThatCanSaveNoCheckpointNeitherLeadsNorCounts` in the simulator.
