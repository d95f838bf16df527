# A drain moved a voter to a site that was short of disk

- **Found by** an independent model-run test (`cases/fleet/repair-picks-full-disk`).
- **Showed:** the cell then refused new records, although another site of the region had room.
- **Cause:** a candidate had only to answer a probe.
- **Fix:** the answer tells of its disk. A site gets a replica if it has room for two copies beyond its reserve. Only the seat of a voter that does not work goes to one with less,
  if no other can take it and the replica fits at all. A voter that cannot work for lack of disk is replaced after 20 s.
- **Cost:** sizes are taken before compression, so a site may be passed over that had room. A drain waits while no site has any.
- **Tests:** `TestRepairPassesOverSitesThatLackRoom` and `TestAVoterWhoseDiskIsUsedUpIsReplaced` in `internal/control/steward`.
