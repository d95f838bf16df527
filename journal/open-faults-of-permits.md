# Faults of permits that are still open

## A full machine evicts healthy owners

The reference drill has hundreds to tens of thousands of false failovers in most runs. We first blamed the write beat, then the deletions that came with the switch, and then permits that run out in starved cells.
All three guesses were wrong.

Six traced runs at `d9c8532b` had 98 false expiries. **In all of them sponsors had withdrawn for silence.** In those that we sampled, renewals had paused for 1.7 to 3.3 s, since the
controller or its node got no processor. Threads waited 1.3 to 2.3 s in the kernel's run queue. The rules for [swamped cells](swamped.md) cover only permits that run out.

It is a fault of permits, and of no later change. `c74cdadb` with permits obeyed had passed three runs of three, but evicted in three of three on another machine.

We tried having a node on a full machine ask its sponsors for 6 s of patience. Then 650, 0 and 356 records moved wrongly, against 9,503, 24,593 and 5,850 on a different machine.
That is no cure, and it is not in.

## Cases that fail now and then

None has been traced. Each passed in other runs, and is listed as a known issue with its limits unchanged.

| Case | Seen |
|---|---|
| `failover/heavy-loss-keeps-leases` | 17.2 s without a write, for one owner of 30 |
| `failover/slow-lossy-region-writes-on` | 15.7 and 16.0 s, at 40% loss |
| `failover/slow-disks-keep-late-owner` | 18.6 s, on crowded cores |
| `moves/idle-check-meets-move` | One owner of 600 evicted, on crowded cores |
