# A fourth audit of 0.8.0

This is a model-made check, by a tester that wrote none of the product. It covers the changes from `166a123a` to `90dc465d`, which came after [the third](third-audit-of-0.8.0.md).
It ran real processes on five cores, up to six fleets at a time, with their disks in memory. The host withheld under 1% of the processor time on average, so two runs had 40% withheld on purpose.
It saw no lost write, repeated fence, second believer, wrong answer or panic. It found one way to miss the 15 s.

## What it found

### A healthy waiter behind narrow ones

Five controllers queue for a record of 200 kB, and the first few are on paths that drop large packets. The owner's site is then cut off. The times run until the first waiter with a sound path holds the record.

| Owner's TTL | Narrow waiters | Also | Seconds | 0.7.0 |
|---|---|---|---|---|
| 10 s | 3 | | 9.9, 9.8, 9.8 | 21.9, 21.9, 21.8 |
| 10 s | 1 | | 9.9, 9.9, 9.9 | |
| 2 s | 3 | | 8.3, 8.0, 8.2, 8.4 | 14.2 |
| 10 s | 3 | The last waiter holds a lease in that cell | **22.2, 22.3, 22.2** | |
| 2 s | 3 | The owner's site came back from a cut about 10 s before | **21.2, 21.6, 21.1, 21.5** | 13.8, **21.9**, 14.0 |
| 2 s | 1 | The same, and a cut of 0.8 s in between | **16.7** | |
| 10 s | 4, 3 | The site came back about 10 s before | **22.6, 22.4** | |

So the early check of waiters works where it applies, and promise 3 is still broken where it does not. It is left out by design if any waiter holds a lease in the cell.
After a recent cut, a TTL of 2 s took 9.6 to 10.3 s in three of four rounds even with no narrow waiter. Our guess is that the owner's node has no sponsors yet, so it keeps its whole permit and nobody misses it early. We did not confirm that.
0.7.0 has that fault too, but showed it in one of three rounds, against four of four. Those are too few to say whether it has become more likely.

### A damaged block stops its node once

Damage that shows while a store opens cost only that replica. A damaged block that was found later stopped the whole node, four times, and the replica caught up after a restart. That is the design, but [the manual](../docs/backup.md#disks) did not say so. It does now.

## The promises

They are those of [promises.md](../docs/promises.md), which has the project's four, and of the pages on liveness, the sidecar, HTTP, search and disks. [The audit's README](../audit/README.md#the-promises) lists its own rules.

| Promise | Checked by | Result |
|---|---|---|
| Fences rise, saved writes reach the next owner, reads are linearizable, and one believes | The audit | Held, in seven runs with 333,000 saved writes |
| The same in a burst of 44,000 records with a second fault. Bundles come whole, and replicas do not differ | `swept-bursts` | Held, in 14 rounds with 1.3 million grants |
| Such a burst ends within 15 s of the last fault, and costs no healthy heir a lease | `swept-bursts` | Held: within 4.4 s, or 13.1 s after a restart of all voters that were left |
| A grant in 15 s and no healthy owner evicted, with long TTLs, slow disks, floods and lost TCP | The audit | Held, within 13.1 s |
| A grant in 15 s behind waiters that no grant can reach | `checked-waiters` | **Broken** as above |
| A sound waiter keeps its place and its leases when it is checked | `checked-waiters` | Held |
| An acquire from Python or Java succeeds only with a lease that it was shown. After a failure the caller neither owns nor writes | `paused-callers`, `failed-acquires` | Held, in 720 and 4,089 calls, of which 141 and 3,173 failed. No call without a time limit failed |
| Spare renewing threads keep no closed, forked or cut-off Python session alive | `crowded-ends` | Held, in 16 rounds with three spares. The rival had the record within 6.0 s, and at least 0.44 s after the last belief |
| After an old disk, no host is missing without a flag, and no retired host returns | `old-outboxes` | Held, in 14 rounds with 6,800 answers. Each flag went within 1.8 s of the last retirement |
| A damaged replica catches up, and loses nothing | `damaged-starts` | Held, with 31 damaged replicas in 20 rounds |
| 0.7.0 rolls forward under load, and back until the format is on | 0.7.0's audit | Held, in two runs. The second went back four times, amid faults |

Two of the damaged replicas were not set aside. Their tables had probably been replaced already, which we did not confirm.
Five times an owner in `damaged-starts` lost its leases, and each time both nodes of its region had been killed.

## The runs

The checkers are in `experiments/audit080`, and ran with `IN_MEMORY=1`.

| Command | Result |
|---|---|
| `make audit-0.7.0` | Held |
| 0.7.0's audit, with `-seed 11001 -rounds 10 -whole -large 20 -overlap 2 -faults kill,pause,empty-disk,old-disk,controller,dark-region,move-home -beside roll,roll` | Held |
| `SEED=11101 swept-bursts`, twice | The first broke off (1). The second held, but its home did not move |
| `SEED=11103 SCENES=leader,heir,move,all,empty swept-bursts`, with 40% withheld | Held, and the home moved |
| `SEED=11201 old-outboxes`, and `SEED=11203 ROUNDS=6` | Held |
| `SEED=11301 paused-callers`, three times | The first two broke off (2, 1). The third held |
| `SEED=11401 damaged-starts`, and `SEED=11402` | Held |
| `crowded-ends` | Held |
| `SEED=11501 checked-waiters` | **Failed** in three of ten rounds |
| `TTL=10 NARROW=3 KEEPER=4 CALM=20 BLIPS=0 ROUNDS=3 checked-waiters` | **Failed** in every round |
| `TTL=2 NARROW=3 KEEPER=-1 BLIPS=0 ROUNDS=5 checked-waiters` | **Failed** in every round but the first |
| Five more of `checked-waiters`, two of them on 0.7.0 | The table's other figures |
| `SEED=11601 ROUNDS=4 FAULTS=pause-caller,pause-caller,side-pause,side-kill/kill-leader,cut-region/move failed-acquires` | Held |
| `swept-bursts` and `old-outboxes`, each with a planted error | Both flagged it |

The audit ran with `-fleet 2,2,2 -pace 100ms -spread 2-2-2`, and these. All held.

| Flags | Slowest failover |
|---|---|
| `-seed 11002 -rounds 6 -whole -large 20 -varied -lasting -overlap 1 -faults tcp-cut,large-packets,one-way-region,deaf-pair -beside hiccups` | 11.2 s |
| `-seed 11003 -rounds 6 -whole -ttl 10s -overlap 2 -faults controller,isolate-site,pause,one-way-site -beside slow-disks,controller` | 13.1 s |
| `-seed 11004 -rounds 7 -whole -python python -java CLASSES -overlap 3 -faults old-disk,reboot,empty-disk,dark-region,controller,python -beside member,sidecar,jvm-pause` | 9.2 s |
| `-seed 11005 -rounds 5 -varied -lasting -overlap 1 -site-cpu 0.3 -faults tcp-cut,controller,isolate-site -beside greedy` | 9.5 s |
| `-seed 11006 -rounds 5 -whole -varied -lasting -overlap 1 -faults tcp-cut,controller,dark-region,deaf-pair -beside hiccups`, with 40% withheld | 9.9 s |

### The checkers' faults

Nobody else has reviewed these.

1. Two runs lost their frozen processes in the same second, as the shell that had started them ended. The nodes' exit status was SIGHUP. Both runs flagged what followed, and were repeated with the same seeds.
2. It sent Java's test program a null for a number, which ended that program.

## What it did not check

- That a burst was in fact swept, or began an early checkpoint, or that a flooded cell counted itself swamped. The runs only met the conditions, as far as we could tell from outside.
- That wanted records go first in a sweep. They were read throughout, and checked only for their values.
- Bursts of over 44,000 records, on real disks, with little memory, or in a fleet of mixed releases.
- Power cuts that drop unsynced data, skewed clocks, damage to a log, and fleets of over six sites.
- Python over TLS, and receipts across a restore.
- `paused-callers`, `crowded-ends` and `damaged-starts` were never seen to catch a planted fault.
