# Owners that were cut off excused each other for ever

- **Found by** an independent model-run test (`cases/failover/cut-owners-excuse-each-other`). 0.4.0 did not have it.
- **Showed:** two regions lost TCP, on links with blips. After 45 s a healthy waiter had none of their 12 records.
- **Cause:** our cure for [mass false failovers](mass-false-failovers.md) took an excused renewal for a proven one, so an excuse had no end.
  It assumed that heirs would do no better, and never looked. One short gap made a session late, and each region was the other's excuse.
- **Fix:** it also cures [slow owners](slow-owners-excuse-each-other.md), [hiccups](hiccups-excuse-slow-owner.md) and [long TTLs](standby-excuses-cut-owner.md).
  - Others' lateness excuses no session that is cut off. As in 0.4.0, only a voter that runs late itself does, while most sessions elsewhere are unproven. The case takes 7.8 s.
  - A slow owner's 7 s run from when some other session of the cell began to stay proven.
  - An owner with a TTL of over 5 s has no excuse.
  - A slow standby may still inherit while lateness is common, but after every proven one.
- **What we gave up:** much of that cure, perhaps. A fleet that is slow throughout still evicts nobody. But one session that stays proven for 7 s now ends the
  excuse of every slow owner in its cell, even if it could take no record: voters do not know who has room. And an overloaded site that gets no answer for 3 s, or no
  sign of the leader for 3.9 s, loses its leases unless the voters run late too. Both are likely on an overloaded machine, so false failovers may be back there.
  They were, as the [drill of 320 sites](mass-false-failovers.md#runs) showed later. Small cells, deaf nodes, idle standbys and lost attachments stay fixed.
- **Left:** two excuses had no limit in time, and were [replaced](excuses-without-end.md).
- **Tests:** `TestLatenessCostsNoLeaseWhileNobodyDoesBetter` and `TestASlowStandbyStaysFitWhileLatenessIsCommon` in `internal/core/liveness`.
  The first had demanded two of the wrong excuses. `TestAProvenStandbyInheritsBeforeASlowOne` in `internal/lab/sim`.
