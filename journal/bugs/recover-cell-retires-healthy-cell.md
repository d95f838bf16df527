# A healthy cell was retired on one node's word

Found by an independent model-run test, `cases/restore/recover-cell-retires-healthy-cell`.

**Showed.** With only the links between the asked site and a cell's voters down, the plan said that no replica survived, and the recovery ended all five.

**Cause.** The verdict rested on the asked node's own probes, taken once.

**Fix.** A plan starts a vigil: the root's voters, the cell's parent's voters and the node itself probe the cell without a break. There is no plan until most of the root's voters have watched for 12 s and nobody has heard a silent site or found a leader. The retirement makes the plan again. A cell that is cut off from all of these still looks dead, so the manual still asks that its sites be stopped.

**Cost.** The first `recover-cell` at a node takes 12 s longer, however long the cell has been dead. At first it was refused instead, which broke scripts that ask once.

**Test.** `TestARecoveryNeedsWitnessesOfAnUnbrokenSilence`.

**Too few witnesses.** The developers then cut a cell off from just these, while it served the other sites (`cases/restore/recover-cell-misses-bystanders`). About 64 bystanders now watch too, from every region: in a smaller fleet, all sites.
To ask all of a large fleet would open thousands of connections at one node, and would not settle it either. A cell that is cut off with its clients sends the rest exactly what a dead one does: nothing. A recovery that refused on silence
could never run. Only a lease from the root could stop such a cell, and then the root's loss would stop every cell. The promises therefore assume that a retired cell's sites are stopped.
