# Why a large home moved and was read slowly

## The problem

A home of 650,000 records moved in 12 to 14 s where 0.3.0 took 9.4, and reading it back took 12.5 times as long as reading a tenth of it
([the first figures](operation-gaps.md#650000-records-in-one-home)). We sampled all nine nodes of `kestrel bench growth`, on four cores of a busy machine and with the data in memory.

| Move, s | 0.3.0 | `6279b31` |
|---|---|---|
| 200,000 records | 4.2, 5.0 | 6.5, 5.2 |
| 450,000 records | 13.3 | 14.4 |
| Of their processor time, collection | 9.4 | 12.7 |

No step was quadratic, and applying cost the same in both. Two things stood out.

- **Garbage.** A value was copied into four new allocations at the replica that listed or exported it, and into seven at the leader that installed it. Each
  collection visits every record, at about 1 µs each. A small home hides that, since most of its heap is log, which has no pointers.
- **The target's leader moved in mid-move.** Pages come from the old region and counted as writes, so the leadership followed them there. 0.3.0 counts them too.

## Changes (`d46d951`)

Runs of values, answers and proposals are made in memory that the next one uses again, and a tick frees it. Large messages go to the transport in pooled
buffers. A leader skims a command for a freeze where it decoded every page. Pages no longer count as writes.

The machine's speed varied more than the gain, so we compare each process with one of the same run that did not change. One run each, of 450,000 records:

| Processor time | Before | After |
|---|---|---|
| Read back: the serving node over the client | 2.24 | 1.53 |
| Its collection, s | 3.8 | 1.7 |
| Move: the old cell's leader over a far follower of the new | 1.62 | 1.25 |
| The new cell's leader over that follower | 1.81 | 1.52 |
| Time on the clock: move; read back again, s | 14.4; 6.8 | 14.9; 7.0 |

Reusing only the runs' memory had been [tried and removed](operation-gaps.md#650000-records-in-one-home): one copy of four is lost in such noise.

At `08dcd46`, one run each: 200,000 records moved in 6.3 s, and in 6.1 s on 0.3.0. They were read back in 3.7 and then 2.4 s, which is 13.2 and 11.5 times
as long as 20,000. **So neither gap is shown to be closed.** Catching up from an empty disk took 12.4 s in that run, and 3.0 and 6.5 s in earlier ones; we do not know why.

## What is left

- A list is one page after another: query, encode, send, decode. The server's share of that chain fell, but the chain is as long.
- Five replicas install each record, and save it twice if a checkpoint falls within the copy. On four cores that is the move's time.
- **One run in twelve lost a healthy controller's lease during the move**, before pages stopped drawing the leadership. It kept no logs, and nine more runs of that
  build did not repeat it. The leader's move is only a suspect.
