# A restore into the followed cluster could not resume

- **Found by** an independent model-run test.
- **Showed:** a cell was lost and recovered, and `restore --home` from the followed backup was interrupted. After any grant in another home, the repeated command exited 2 with "the backup is of generation 1", and the home stayed closed.
- **Cause:** the first command had raised the cluster's fences, and the follower saved those. The backup then seemed to be of the generation that the restore named.
- **Fix:** the backup's own generation is accepted if the cluster is the one that made the backup, and its root says that it entered that generation for this very backup. Any other cluster still refuses it.
- **Cost:** one more read of the root for each call of such a restore.
- **Test:** `TestARestoreResumesOnceItsFollowerHasSavedFencesOfItsGeneration`, and the case of this name.
