# Two clusters with one `mark_dir` ended each other

- **Found by** an independent model-run test (`cases/media/shared-mark-dir-ends-cluster`).
- **Showed:** after a restart every voter of the quieter cluster took its disk for an old one, for good.
- **Cause:** a mark was named by its group alone, and any higher count of the same boot disproved a disk.
- **Fix:** the first node to use a folder claims it, and any other keeps its marks in `CLUSTER.SITE` within it. A mark of another history disproves a disk only if it names the same cluster and site, which also covers the restart that upgrades a shared folder.
- **Why not always the inner folder:** 0.6.0 would find no marks after a step back, which counts as a reboot, or stale ones, which would prove an old disk.
- **Cost:** outside the default folder, a mark of 0.6.0 no longer exposes an older disk of another history at the upgrade's restart. That disk is merely unproven.
- **Tests:** `TestNodesThatShareAMarkDirShareNoMarks`, `TestAnotherClustersMarkSaysNothingOfTheDisk`.
