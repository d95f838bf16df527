# Repair gave cells to nodes that could not hold them

- **Found by** a model-run study of density, with the cases `density/repair-kills-small-nodes` and `density/region-loss-stops-creates`.
- **Showed:** after one voter of a cell of 700,000 records died, a node of 256 MB was killed 12 times in a minute, and then the next. After a region's loss, every cell refused every create for good.
- **Cause:** placement counted replicas, whatever their size and the site's memory. A copy was refused for lack of disk, but not of memory. One short voter closes its cells, and was never replaced.
- **Fix:** sites report their memory for keys, and leaders what their keys take. No site is chosen that would pass 80% of it, or 95% if there is no other, counting the replicas that are only planned. Replicas leave a site that is over that.
  Two parents may still choose one site at once, so a newcomer reserves the memory before it copies, and refuses if it has none.
  Its parent then tries another site in its next pass. At first it waited 20 s, as it does for a voter whose disk is full, but a newcomer holds nothing that is worth waiting for.
- **Tests:** the cases, `TestRepairTakesNoSiteThatLacksTheMemory`, `TestAReplicaLeavesASiteWhoseMemoryItOverdraws`, `TestANewcomerThatRefusesItsCopyIsReplacedAtOnce` and `TestANewcomerRefusesAStateWhoseKeysItCannotHold`.
