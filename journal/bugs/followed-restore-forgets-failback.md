# A restore of a followed backup forgot failback and regions

Found by an independent model-run test, `cases/backups/followed-restore-forgets-failback`.

**Showed.** Records that were acquired after the backup never returned to their controller. Homes that were added or moved had no region, or their old one.

**Cause.** A feed carried neither a record's origin nor a home's region.

**Fix.** A feed for a backup carries both, also when [only the origin changes](feed-keeps-released-record-in-bundle.md).

**Cost.** The origin's name in each change of owner in the history.

**Test.** As for [bundles](followed-restore-splits-bundles.md).
