# A retirement waited for disk and did not say so

Found by an independent model-run test, `cases/fleet/retire-waits-for-disk-unsaid`.

**Showed.** The only spare site had a 90 MB disk for a cell of 30 MB. The retirement waited, and status asked for sites that answer.

**Cause.** Repair passes over sites that a replica would leave short of disk, and no message knew of that. It also counted room for a second copy that the reserve already held.

**Fix.** Status, `retire-site` and `admin drain` say what disk a replica needs. Sites report their largest replica, so the second copy is counted once.

**Cost.** Such a retirement still waits, since a short disk would make the cell refuse growth. That is kept on purpose: the site that is leaving still works, and once it does not, its seat goes to any disk that the replica fits. The messages state the rule, and do not name the site that lacks room.

**Test.** `TestARetirementSaysThatReplicasNeedDisk`, `TestTheReserveHoldsTheSecondCopyOfASmallerReplica`.
