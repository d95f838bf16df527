# Slow disks deposed every leader

- **Found by** an independent model-run test (`cases/disks/slow-disks-depose-every-leader`).
- **Showed:** with syncs of 3 s on all nodes, one write was saved in 60 s.
- **Cause:** a replica withdrew once a write was 2 s old, and a leader after 4 s without a commit, although no other voter was faster.
- **Fix:** both also wait three times as long as a majority of the other voters' disks take, by [their heartbeats](bug-slow-disks-never-recover.md).
- **Then:** the owner could still lose its lease. Its writes waited for two or three syncs, so its site called its way slow or cut, and voters blamed the owner.
  Now voters know when a majority's syncs take over 1 s. They then keep a slow owner, and [a cut one](bug-excuses-without-end.md) until an heir has reached a working leader for 7 s.
  An owner with a TTL of over 5 s has no such excuse.
- **Cost:** where most disks are slow, a stalled leader is left for up to 12 s.
- **Tests:** `TestSlowDisksEverywhereKeepTheirLeader` in the simulator, and those of burdens in `internal/core/liveness/burden_test.go`.
