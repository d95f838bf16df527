# An operator's check of 0.6.0

This check is model-made, by a tester that wrote none of the features, and read their source only after finding a fault. It followed the manual through evacuation, upgrades, tenants, the feed and `backup --follow`.

The fleet was nine TLS nodes of `183be5df` in three regions, made with `init` and `format`. Each site had a Go controller with failback and eight bundles of two records.
Together they wrote about 240 batches a second, and logged each batch, its answer and each lease's events. Everything shared two cores.
**The links had no delay, and the cells were small**, so the times below show only that nothing waited for an election. Each step was run once.

## The verdicts

| Point | Holds? | What was done, and seen |
|---|---|---|
| Evacuation | Yes, after fix 1 | The drain took 5.2 s, and each of 48 records moved once. The region was frozen and then killed: no write failed, and the slowest took 57 ms. After the undo all 48 went back. An undo after 3 s, and draining two or all three regions, failed no write. Nor did Ctrl-C or an undo after 0.05 to 1.5 s, in a region that held no records. A record with no taker stayed, and a site drained by name stayed drained |
| Retiring a pool | Yes, after fix 3 | Status went from degraded to healthy, and the values stayed. A pool with controllers was refused, and `--force` left them their records |
| Upgrades | Yes, after fix 4 | A canary, all regions forward, back, and forward again in 28 s, going by `--safe-to-restart` and `/readyz`. No lease moved or fell into doubt, no write failed, and the slowest took 0.5 s. A feed and a followed backup ran throughout. The mixed fleet took a backup, two moves, a new home and a change of quota. `finish-upgrade` refused old and silent sites; after it the old release exited with "upgrade this node" |
| Tenants | Yes, after fix 2 | The command, Go, Python and Java each got their refusal. At a quota, writes that add nothing worked, and a bundle was refused whole. A region failed over in 1.7 s with its pool far above its quota. Viewers and read-only prefixes did what the manual lists, and were denied every other command that was tried. 358 denials in 3 s made 129 lines, and three that counted the other 229 |
| The feed | Yes, after fixes 3 and 7 | The command, Go, both Python clients, Java and bare HTTP were away for 10 min 6 s: through the upgrade, evacuations, five moves of homes, two lost regions, and 18 s with every node killed and its marks erased. They resumed with a region still dead. None missed any of 276,910 acknowledged puts, or got one twice, out of order or in half a batch. With `history_size: 4MiB` and 40 MB written, each was told `COMPACTED`. A consumer that was stopped through 25 MB missed nothing, and the slowest write meanwhile took 37 ms |
| `backup --follow` | Yes, after fixes 3 and 6 | It ran through all that, and was killed and resumed once. Then it and every node were killed at once. The restore lost the last **0.59 s**, with no half batch. Fences rose from about 10^6 to above 2^44. The new cluster ran the earlier format, so a restore does lead back. Missing and damaged changes were refused, as were the old cursors |

Not checked: that a feed adds under 5% to the calm's cost, the status page, and any fleet with more than three regions.
Some 50 mistakes in flags, names, prefixes, cursors and files each got a clear answer, but for fault 6. A mistyped pool's retirement exits 0, as a repeated one must; the manual now says so.

## Faults found

1. **A pooled record whose only waiters are drained moved twice.** [Its authors](evacuation.md) had ruled out leaving it to the deal, which must not meet a record with a queue and no owner.
   But a recall can already name its heir, for a controller's upgrade. The plan now names the standby with the most room, and the release goes straight there, past the waiters, who keep their places.
   If that heir dies first, the queue has its turn. `TestAnEvacuationMovesEachRecordOnce` had left this shape out; with it, the old code failed at once.
2. **Each connection of a viewer was logged as a denial**, "act as a controller", so every allowed `status` raised a false alarm. The same code serves agents. The limiter of connections used the check that logs to ask who may hold sessions.
   It now uses a plain test. `TestTenantsShareACluster` counts a viewer's denials: 8 before, and the true 3 now.
3. **A restore brought back a pool that had been retired while the backup followed**, and status was degraded again. The retirement made no event, so any feed's copy kept the pool too. Each freed record now has an `owner` change.
4. **After a rehearsed upgrade, no backup could be taken**: "SavedCell: illegal tag 0". Backups had their own reader of a cell's saved state, which the made-up format missed, as a real one might. There is now one reader, and `user/checked-rolling-upgrade` takes a backup.
5. **Status said "degraded" and gave no cause** just after a region's restart, when every site answered but some did not yet vote. A warning now names the groups.
6. **A restore said "home late was in region , which this cluster lacks"** of a home added since the backup. It now says that the region is unknown.
7. **The manual had a change arrive "within about 0.3 s".** In five samples the median was 0.11 to 0.19 s, and p99 0.22 to 0.55 s. A node asks each cell every 0.2 s; the rest was not traced. The manual has these figures now.
8. **The manual had all records fail back after an undo.** Those that a controller has only inherited do not, as after a restore. It says so now.

Fixes 1 and 2 were also seen on the restored fleet. After the last fix, a new fleet repeated the retirement, the drain, the disaster and the restore: each record moved once,
the pool stayed retired, and 0.33 s was lost. `audit-evacuation`, `drill evacuate` and 16 cases of drains and status passed.
