# A dead owner's long TTL left its cell open to a reboot

- **Found by** an independent model-run test (`cases/failover/long-ttl-delays-bench`).
- **Showed:** a region was lost, with an owner whose TTL was 10 s. One voter's reboot 8.5 s later stopped the cell until the region returned, which should be possible only in the first 5 s.
- **Cause:** a cell outlives such a reboot once it has benched one of its two silent voters. Like any change of voters, that waited up to 10 s for an expiry that was near.
- **Fix:** a bench waits for no expiry, nor behind another change that cannot go ahead yet. It adds no voter and keeps the quorum's size, so nobody times the sessions afresh.
- **Failed attempt:** never waiting. Where syncs took 1.5 s, the bench's own writes took a simulated failover from 11.7 to 14.2 s. So it still waits where every majority's syncs take over 1 s.
- **Cost:** reports of silence are made again after the bench. In the simulator an owner with a TTL of 10 s is replaced 10.3 s after its region's loss, as before. Syncs of 1 s add up to 1.9 s.
- **Left:** the reboot can start that TTL again, which is the [known issue of a second fault](excuses-for-cut-owners.md). In the case the heir writes 10.3 s after the voter's return, about 20 s after the loss.
- **Tests:** `TestALongTTLPutsOffNoBench` and `TestOnSlowDisksABenchPutsOffNoFailover`.
