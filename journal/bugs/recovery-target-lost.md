# A recovery could not outlive its target

Found by an independent model-run test, `cases/restore/recovery-target-lost`.

**Showed.** A recovery was interrupted, and its target was then recovered too. The homes were served nowhere for good, backups failed, and status said healthy.

**Cause.** The target was fixed in the root, and nothing looked for homes whose cell is retired.

**Fix.** A recovery takes a new target, under a new floor, if the old one is retired or `--to` names another. Earlier targets must first commit to refuse the homes that they do not serve, so a late page cannot make a second copy. The root lists the homes of each salvage, so that an older one never overtakes a newer. Status names homes that are served nowhere, and `restore --home` and `open-home` can take them if the salvage is lost.

**Cost.** A change of target uses up as much of a generation as a recovery.

**Test.** `TestARecoveryOutlivesItsTarget`, `TestARecoveryChangesItsTargetOrDoesWithoutItsFile`.
