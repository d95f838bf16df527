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
until the process is idle. A non-blocking socket cannot block, so `internal/net/socket` calls the kernel
without telling the scheduler. The monitor's share fell from 13% to 7%; timers and the disk still wake it.

**Cells of 20 sites**, not 10, halve the rounds of replication for the same writes;
[cell-size.md](cell-size.md) has what that costs in a failover.

## Wrong guesses

- We expected the cold-link burst to be the largest cost after the TTL. Once links were warmed it was
  processor time.
- We expected the cost of a write to be constant. It falls as the machine fills, because a late
  wake-up finds more to do: about 470 writes per core-second at 5,000 a second on 600 nodes, and 2,100
  at 33,000 on 1,000. Sizing from a lightly loaded run overstates the need several times.

## The edge

About half of the reference workload's time goes to a write's way from the client library through its site's node and back.
A trace shows what one write costs that node: two wake-ups, ten system calls and four hand-overs between goroutines. The
profile is flat, since every step starts on cold caches.

| Change | By count |
|---|---|
| One allocation for a write in each layer, a command encoded inside its envelope, gRPC's buffers not cleared (`ec147dd`) | A quiet node's allocations, all its work counted: 73 to 49 a write. `BenchmarkPutAsync`: 48 to 31, and 21 to 11 in a burst |
| Periodic chores on shared beats (`83fb4f5`) | Five timers wake a node twice a second, not 4.5 times |
| A session's timer is set for its earliest deadline | Once in 14 s, not five times a second |
| A search member keeps recent queries' trees and its array of matches | No parsing for a repeated text |

Three pairs of `kestrel drill calm --regions 3 --sites 24,3,3 --sites-per-cell 24 --records 6000 --writes 990 --hosts 1500 --queries 51`,
each pair at the same moment on eight overloaded cores, in milliseconds of processor time a second:

| | Before | After |
|---|---|---|
| Twelve nodes with no replica | 154, 193, 159 | 151, 185, 154 |
| The controllers | 193, 229, 210 | 186, 218, 195 |

That is 2 to 4% and 4 to 7%, about half of what the profile had promised, and a warm loop gains nothing. We think that the
misses which the profile laid on the allocator mostly moved to the next code to touch that memory.

What we did not build:

- **A protocol of our own for `Operate`.** gRPC's layers and hand-overs are about 6% of the machine by the profile, so perhaps 3%
  in fact. It would need its own authentication, limits and fall-back for older nodes.
- **Sending from the goroutine that has the result.** gRPC's `Send` may block, and that goroutine serves every session.
- **Holding an heir's first writes to fill its messages.** We feared that they would use up a cell's window of 64 commands. A page of
  326 grants left in two to five commands, on a busy machine.

Ten milliseconds of timer slack for the runtime's monitor alone cut voters' time by 9% and quiet nodes' by 3%, in one starved
run whose p99 latency was worse. A node on one thread could then wait 20 ms for another while it syncs.
