# Slow disks deposed every leader

- **Found by** an independent model-run test (`cases/disks/slow-disks-depose-every-leader`).
- **Showed:** with syncs of 3 s on all nodes, one write was saved in 60 s.
- **Cause:** a replica withdrew once a write was 2 s old, and a leader after 4 s without a commit, although no other voter was faster.
- **Fix:** both also wait three times as long as a majority of the other voters' disks take, by [their heartbeats](slow-disks-never-recover.md).
- **Then:** the owner could still lose its lease. Its writes waited for two or three syncs, so its site called its way slow or cut, and voters blamed the owner.
  At first voters excused such owners while a majority's syncs took over 1 s. Now [the site is told](slow-disks-evict-long-ttls.md), and blames no way.
- **Cost:** where most disks are slow, a stalled leader is left for up to 12 s.
- **Tests:** `TestSlowDisksEverywhereKeepTheirLeader` in the simulator.
