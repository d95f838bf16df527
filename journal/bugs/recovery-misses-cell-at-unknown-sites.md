# A recovery missed a cell at sites that its maps lacked

- **Found by** the developers by reasoning, and shown by an independent model-run test (`cases/media/recovery-misses-cell-at-unknown-sites`).
- **Showed:** the plan gave a home up as lost, and it was then granted blank beside the intact cell that had it.
- **Cause:** to list the cells from before 0.6.0 without their region's quorum, a recovery asks all sites. It took those of its own maps for all.
- **Fix:** the sites of the node's topology file count too, unless they are retired. The recovery is refused, and names them, until they run.
- **Limit:** a node whose file is as old as its maps knows of no more sites. Any cluster whose region quorums have all answered once under 0.6.0 is past this.
- **Tests:** the case, `TestSitesThatOnlyTheFileListsMustAnswerToo`.
