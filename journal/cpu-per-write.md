# What a write costs

## The problem

The first complete system spent 2.6 ms of processor time on each write, all nodes counted. A thousand
nodes at 33,000 writes a second would have needed 85 cores, and we have 32.

A profile of the whole machine showed that the state machine was 3% of it. The rest was waking up:
about 470,000 context switches a second, the Go scheduler 17%, its monitor thread 13%, Pebble's log
writer 12%. A site writes 33 times a second, so nothing batches by itself, and on a virtual machine
each wake-up, with cold caches, cost about 90 µs.

## Steps

`kestrel drill region-dark --regions 3 --sites 40 --records 78000 --writes 4000 --sites-per-cell 10`,
one run each on a machine busy with other work. Read only the large differences.

| Step | Commit | Node cores | Writes per core-second |
|---|---|---|---|
| The log in Pebble, standard sockets | `f9256c4` | 10.3 | 387 |
| Sockets that do not wake the monitor, one scheduler thread for a crowded node, and a log of its own | parent of `652ef5a` | 7.7 | 517 |
| Batching wherever the quorum has slack; generated encoding of Raft's messages | `652ef5a` | 4.4 | 905 |

**Slack** was the largest gain, and it came from the geometry and not from tuning. With voters 0, 0,
80, 80 and 100 ms from the leader, only the first at 80 ms decides when an entry commits. The leader's
own disk and its neighbour have 80 ms to spare, and the other two are not needed at all. So one voter
gets a message every 7 ms and the rest one every 40 to 50 ms. A cell's syncs fall from about 470 to
about 200 a second by count, and a write is still within 7 ms of the round trip at the median.

**The log** moved out of Pebble into segment files; [raft-log.md](raft-log.md) times the two alone.

**Sockets.** Every ordinary system call wakes the runtime's monitor, which then polls every 20 µs
until the process is idle. A non-blocking socket cannot block, so `internal/socket` calls the kernel
without telling the scheduler. The monitor's share fell from 13% to 7%; timers and the disk still wake it.

**Cells of 20 sites**, not 10, halve the rounds of replication for the same writes;
[cell-size.md](cell-size.md) has what that costs in a failover.

## Wrong guesses

- We expected the cold-link burst to be the largest cost after the TTL. Once links were warmed it was
  processor time.
- We expected the cost of a write to be constant. It falls as the machine fills, because a late
  wake-up finds more to do: about 470 writes per core-second at 5,000 a second on 600 nodes, and 2,100
  at 33,000 on 1,000. Sizing from a lightly loaded run overstates the need several times.
