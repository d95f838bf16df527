# A restore merged two tenants' bundles

Found by an independent model-run test, `cases/restore/restore-merges-bundles`.

**Showed.** Two controllers had used one label in one home. After a restore no heir could take the two records together.

**Cause.** Bundles of one label are told apart by their last holder, which a backup dropped.

**Fix.** A backup numbers each home's holders, and a restore takes that number for the last holder. Older files lack it, and restore as before.

**Cost.** Two bytes for a record in a bundle.

**Test.** `TestBundlesOfOneLabelStayApart`.
