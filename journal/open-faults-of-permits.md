# Faults of permits that are still open

A full machine used to evict healthy owners: see [the cure](patience-of-the-crowd.md).

## Cases that fail now and then

None has been traced. Each passed in other runs, and is listed as a known issue with its limits unchanged.

| Case | Seen |
|---|---|
| `failover/heavy-loss-keeps-leases` | 17.2 s without a write, for one owner of 30 |
| `failover/slow-lossy-region-writes-on` | 15.7 and 16.0 s, at 40% loss |
| `failover/slow-disks-keep-late-owner` | 18.6 s, on crowded cores |
| `moves/idle-check-meets-move` | One owner of 600 evicted, on crowded cores |
