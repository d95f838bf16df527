# The work after the expiry

## The problem

The protocol was at its floor: the expiry commits about 1.8 s after the fault. The 0.9 to 1.4 s that followed were
processor time, and a profile of all nodes together was flat. We stopped reading profiles and logged each step of one
cell's three surviving replicas instead:

    kestrel drill region-dark --regions 3 --sites 200,60,60 --records 208000 --writes 10560 --client-tls

| Replica | One step, straight after the expiry | Of which |
|---|---|---|
| The far follower | 147 ms | Dealing 13,000 records |
| The leader | 186 ms | That, and reading its heirs' values |
| The near follower | 345 ms | The same, for its heirs |

A profile of only those thirty replicas then had one large part: reading values, at 16 µs each and 17% of the whole.
A deal gives each heir every sixtieth key, so each read fetched a block of 32 KiB for one value, and the block was gone
from the cache before the next heir came for it.

## Options

| Option | Result |
|---|---|
| Deal runs of neighbouring keys | Changes what an entry means, so a released log would replay to other owners. Not built |
| Commit a provisional deal on suspicion, and send the values ahead | By the profile it moves a quarter of the work out of the gap. Every long blip would pay for it, and it adds a phase to the log. Not built |
| Heirs that keep copies | See [warm-copies.md](warm-copies.md) |
| **Read an unheard owner's values during the last 0.5 s of its TTL** (`05819e4`) | One owner's keys lie together, and the replica is idle then. Reading fell from 17% of the burst to 1% |
| **Decode grants and writes without copying each value**, and size gRPC's buffers finely | In the same commit. gRPC's pool gave any message over 32 KiB a cleared megabyte |
| **More threads for the burst** (`a7391b4`) | See [threads.md](threads.md). The replica's own goroutine is only half of its work |

On 24 cores, with other work on the rest, the write gap at p99 was 2.77 s in two runs with the threads alone, and 2.55
and 2.41 s with all three. [Past runs](past-runs.md#against-earlier-builds) has the alternating runs.

The load processes got threads in the same change. Four of them stand for the successor's 200 controllers, and on one
thread each they needed 0.8 s for the burst, which no fleet would. So part of the gain over earlier commits is the
drill's and not the system's. etcd's benchmark always had eight threads for its clients.

## Garbage and fresh memory

A sixth of the replicas' time in the burst was the kernel backing new heap. Decoded commands are now used again and events wait in
ring buffers (`bee93c8`), which takes a cell's deals and first writes from 29 to 18 MB of garbage at each replica (`BenchmarkBurst`).

We also had each replica touch 50 MB and collect it while it waited for the expiry (`b02dc4b`). That halved the faults in the burst, and
we took it out again. Three alternating runs each:

| Write gap at p99 less the commit, s | Without | With |
|---|---|---|
| The command above, on 24 cores | 0.58, 0.60, 0.66 | 0.53, 0.57, 0.52 |
| The reference without search, on a machine that it fills | 1.93, 1.83, and 9.9 in the first run, from which the host withheld time | 2.09, 1.78, 2.23 |

On the full machine grants came 0.4 s sooner and first writes did not, and elections were 0.1 s later. Every long blip would have paid for it too.

## What is left

About 130 µs for each record: 85 at the three replicas, and the rest at the heir and its node. That is 17 core-seconds
for a region, counting the steady load that goes on meanwhile. Applying the deal and the first writes is a quarter of the
replicas' share; collection and page faults are another. The grant gap's target leaves 0.25 s after the commit, and one
machine that does a whole region's work cannot meet it. One cell alone does.

## Wrong guesses

- We expected the congestion window to be next, since 13 MB take three round trips on a warmed link. The writes reach the
  leader more slowly than that.
- We took the deal's 147 ms for slow code. It is 35 ms of processor time; the rest was waiting for a core.
