# Failovers under withheld time

## The problem

On a host whose hypervisor withheld much processor time, `slow-disks-delay-long-ttls` took 16.1 s and `slow-disks-keep-cut-owner` 16.8 s. Both take 9.1 s on a quiet one.
We guessed that the gauge, which now sees withheld time, made nodes pressed and cells swamped, and that their patience came on top of the slow syncs.
We traced every touch, answer, notice and expiry. The host withheld 30 to 60% throughout, and in some runs a real-time spinner took up to 40% more.

## The two cases: the guess was mostly wrong

The cases slowed syncs with `strace`, which stops a node twice at every system call. A node makes about 900 a second, and each then took 2 to 4 ms.
Traced nodes stood still for 3 to 28 s, and commits took 9 to 12 s where the cases state 6 or 7.

| Build | Injector | Passed | Seconds |
|---|---|---|---|
| 0.7.0 | `strace`, on crowded cores | 0 of 2 | Over 45 |
| Before the changes below | `strace`, four to eight cases on eight cores | 7 of 30 | 9.3 to over 45 |
| The same | [A filter on the three calls alone](review-of-slow-disks.md) | 4 of 4 | 9.0 to 12.6 |

**Another wrong guess:** that the clock's slow path, which takes a lock and four more calls when a reading is held up, made the stalls. It was 9% of the calls, and we left it.

## Where patience did add up

| Cause | Rule now | Before | After |
|---|---|---|---|
| Sponsors hear a node that has lost only TCP. A swamped cell took that for life, and withheld time makes any starved cell swamped | It counts only while the cell sees other touches late | `starved-fleet-keeps-cut-owner`: 11.4, 11.4, 34.4, 35.6 s | 10.9 to 11.4 s in four runs |
| Patience lasted until the permit's end, and a slow commit came after that | The commit comes out of the budget first, for every kind of patience but a swamped cell's | A contested touch and commits of 6 s, on the register: 16 s | 13.4 s |
| A dark owner with a TTL of 10 s was ended at its withdrawal, and two syncs later | On slow disks two warnings do, if the voters near it are silent too | `one-slow-disk-delays-failover`: 14.2 s twice. Simulated median: 14.05 s | 11.6 to 11.7 s in three runs; 11.75 s |
| Waiters were checked only once the first had failed, so two rounds followed the owner's patience | They are checked when their owner is missed | `cut-waiters-fail-one-by-one`: 14.2, 14.3 s | 12.5 s |
| In a grace a session renews every 0.4 s, so a delay of 0.05 s passed for a stall of its node. That bought a second probe of 2.4 s | The renewal that was left out does not count | 12.5 s | 9.8 and 12.8 s, and then 8.1 s |
| A pressed node added its patience to any TTL, which also put off the warning | It counts from the default TTL | `cut-heir-with-long-ttl`: 12.6 to 12.9 s | 10.1 to 11.0 s in three runs |

The host's load varied, so the runs of cases prove little by themselves. Each row has a test on a fake clock or in the simulator that fails without the changes.

**The prices.**

- A swamped cell ends a healthy owner whose touch alone is 7 s late, as a sound cell does.
- A pressed session with a TTL over the default renews half as often without a period more, so it rides out 0.2 s less of an outage.
- A check costs one entry, and a page for each waiter. It is left out in a burst, and where it could [cost a waiter a lease](bugs/checked-waiter-loses-own-leases.md) in the same cell.
- **It can still cost one in another cell,** as [a review](last-review-of-0.8.0.md#the-product) found, and that is new. Without the check `cut-waiters-fail-one-by-one` took 13.6 to 13.9 s in four quiet runs, and it had missed the 15 s on busy hosts.
  Both faults need a waiter whose path drops large packets, and we kept the promise of 15 s. Checking only once the first heir's grant has gone unanswered might cure both, and was not built.

## Designs that we did not build

| Design | Why not |
|---|---|
| No patience at all beyond one budget | [It evicted owners in three squeezes of four](bugs/swamped-cell-keeps-dead-owner.md). Once a cell delays touches, a cut owner looks like one that waits |
| The leader judges by touches that are logged and not yet applied | It saves one sync of four only with a hold of 6 s, and with more touches while answers are late. It would also change what one believer rests on |
| A check of all heirs at every failover | Each standby would open a connection in the middle of a burst |

## What is left

- With every voter's syncs at 3.5 s, a failover takes up to four of them. In the simulator, before these changes, one in five missed the 15 s at 3.9 s with a TTL of 10 s. Nothing here shortens that path.
- After an election on slow disks, a waiter's own permit may be stale. It then has its grant, but can act only a sync or two later: after up to 16.6 s in the simulator, with syncs of 2.5 s.
- `leaders-death-excuses-cut-owner` still takes 3.6 s to find a stall and then a TTL of 10 s. The TTL is belief, so only a quicker probe could gain, and that would move sessions in blips.
- One late touch of any session makes a swamped cell wait again for 10 s.

With a spinner of 45% beside 30 to 50% withheld, and six cases on eight cores, the two cases above took 9.1 to 12.6 s in four runs. Eight other cases ran once each, and these came nearest:

| Case | Result | Why |
|---|---|---|
| `long-ttl-hardly-hears` | **Failed,** at 20.8 s | The lossy region's leader was replaced only after 13 s. By reading, a starved leader never calls itself lossy, and each heartbeat that passes renews its 4 s of patience |
| `narrow-leader-stops-cell` | **Failed,** by a write of 2.9 s where 2 are allowed | The leader gave way after about 15 s. By reading, it stays while its neighbours are as short of time |
| `leaders-death-excuses-cut-owner` | 14.8 s, and **15.2 s** in a later run | After an election the cell waited 1 s for a touch that follows a withdrawal. It no longer does for a session that has said that its writes are blocked, once it has served for 4 s of that. Two runs with only a spinner of 30% then took 13.8 and 14.0 s |
