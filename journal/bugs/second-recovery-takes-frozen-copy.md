# A second recovery served a frozen copy over a newer salvage

- **Found by** an independent model-run test (`cases/restore/second-recovery-takes-frozen-copy`).
- **Showed:** a home moved from A to B and was written. B's recovery was cut short. A's survivor had last seen the home frozen, so A's recovery served that copy, and B's then skipped the home.
- **Cause:** a frozen copy counted as current unless its target's replicas said otherwise, and a retired cell has none. Neither the map nor the retirement's list of homes was asked.
- **Fix:** it is current only if none of the three shows that the target has had the home, and [an older copy](recovery-drops-surviving-home.md) is never recovered while a later salvage has the home.
- **Cost:** a plain backup no longer saves such a copy in silence. It is refused until the recovery is finished; `--salvage` saves the copy with a warning.
- **Test:** `TestARecoveryTakesTheNewestCopyThatSurvives`.
