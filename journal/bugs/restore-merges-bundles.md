# A restore merged two tenants' bundles

Found by an independent model-run test, `cases/restore/restore-merges-bundles`.

**Showed.** Two controllers had used one label in one home. After a restore no heir could take the two records together.

**Cause.** Bundles of one label are told apart by their last holder, which a backup dropped.

**Fix.** A backup numbers each home's holders, and a restore takes that number for the last holder. 

Older files lack it, and nothing can make up for that. One controller that takes two records under a label and two that take one each leave the same keys, fences, pools and labels. Splitting would give one bundle two owners, and merging at worst leaves
one without an heir, which status names. Refusing would lose the backup. So they merge, and the restore says so.

**Cost.** Two bytes for a record in a bundle.

**Test.** `TestBundlesOfOneLabelStayApart`, `TestBundlesWithoutHoldersAreFlagged`.
