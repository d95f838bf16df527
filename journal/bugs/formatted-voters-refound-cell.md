# Formatted voters founded a cell again

- **Found by** an independent model-run test (`cases/restore/formatted-voters-refound-cell`).
- **Showed:** a cell's five voters lost their disks and were formatted, while the rest of the cluster ran. The cell granted a blank record under fence 1.
- **Cause:** founders asked only each other whether the group was new.
- **Fix:** a founder first meets some other sites. If any knows the cluster's incarnation, the root has had a leader, and the group's parent must say that it has
  never seen the group led. A parent records that at its first sight of a leader. Always asking the parent would have founded the three tiers one after another.
- **Cost:** founding needs two of five other sites to run, and a late group needs its parent. Each map changes once more after founding or an upgrade.
  A node of an earlier founding that still runs keeps the new one from starting.
- **Left:** a group whose founders are all formatted before its parent has ever seen it led.
- **Test:** `TestFormattedVotersFoundNoCellOfARunningCluster` in `internal/server`.
