# Giving etcd its best shot

## The problem

"Twice as fast as etcd" means nothing against a badly set up etcd. `bench/etcd` runs the same job on
the same network. This is how we chose its recipes and settings. Figures are for etcd 3.7.5 and
130,000 records and, except under "Side by side", on a shared 32-core virtual machine whose load average was 7 to 20 unless noted.
They are single runs unless a range is given, and the noise is as large as most differences.

## Timeouts

Both systems must ride out a 1 s blip. The test is eight blips under load: four of ten owners, and
four of the leader's region.

| Recipe | Election timeout | Owner's timeout | Sites wrongly deposed |
|---|---|---|---|
| Lease | 500 ms | TTL 1 s | 10 |
| Lease | 500 ms | **TTL 2 s** | 0 |
| Hand-made | 500 ms | **1.7 s**, as Kestrel's | 0 |

TTLs are whole seconds, so 2 s is the least that works. At 500 ms a blip makes etcd change its
leader, which we do not hold against it: the election is then over before the hand-made recipe's
detection is. 300 ms gained the lease recipe nothing (7.4 s).

## Tuning the hand-made recipe

| Cores a member | Records a transaction | Database commits | Write gap p99 |
|---|---|---|---|
| 4 | 128 | default (100 ms, 10,000 writes) | 8.2 s |
| 32 | 128 | default | 6.7 s |
| 16 | 128 | 5 s, 1,000,000 | 8.9 s |
| 8 | 32 | default | 6.4 s |
| 8 | 128 | default | 4.6 s |
| 8 | 650 | default | 4.2-4.4 s (2 runs) |
| **8** | **650** | **1 s, 100,000** | 4.0-4.8 s (3 runs) |

## Where it ended

p99 in seconds.

| Network | Recipe | Grant gap | Write gap | Beyond detection |
|---|---|---|---|---|
| Reference (3 runs) | Hand-made | 2.6-2.7 | 4.0-4.8 | 2.3-3.1 |
| Reference (3 runs) | Lease | 7.2-8.8 | 7.3-9.0 | 0.9-1.1 |
| 1% loss (load average 30) | Hand-made | 3.0 | 4.9 | 3.4 |
| 1% loss (load average 30) | Lease | 8.5 | 8.8 | 1.1 |
| All links 250 ms, election 700 ms (load average 36) | Hand-made | 5.8 | 9.0 | 7.3 |
| All links 250 ms, election 700 ms (load average 70) | Lease | 14.1 | 14.6 | 2.8 |

The hand-made recipe is left with 130 MB to push through one log, one cold connection and one apply
loop. The lease recipe pays for the election, then for the whole TTL again because a new leader
restarts it, and then for revocations that etcd issues 16 at a time, each behind the first writes
of earlier sites. Its short time beyond detection only shows that detection has absorbed the queue.

## Side by side

These runs had a 32-core virtual machine to themselves. etcd and the first three of Kestrel's took turns
(`d907a94`); Kestrel's other three came later, on another such machine (`6f76cf6`). Kestrel loses the same
200 sites and 130,000 records, and carries 60% more load, since its other regions have owners too.

    cd bench/etcd && go run . -run lease,handmade
    kestrel drill region-dark --regions 3 --sites 200,60,60 --records 208000 --writes 10560 --client-tls

p99 in seconds, every run in order. All moved every record, and none moved one wrongly.

| System | Grant gap | Write gap | Beyond detection |
|---|---|---|---|
| etcd, lease | 8.44, 6.44, 6.72 | 8.62, 6.61, 6.85 | 1.22, 0.84, 0.95 |
| etcd, hand-made | 2.55, 2.54, 3.01 | 3.52, 3.77, 4.09 | 1.78, 2.04, 2.36 |
| Kestrel | 4.74, 2.85, 2.65 | 4.96, 3.12, 2.97 | 3.26, 1.45, 1.27 |
| Kestrel, later | 5.01, 2.68, 3.00 | 5.34, 2.98, 3.17 | 3.67, 1.34, 1.46 |

Kestrel's last column is the p99 of the gap less the p99 of detection; etcd's is taken record by record.

By medians, Kestrel's gap is 0.46 of the lease recipe's, and the aim was half. Its time beyond detection
is 0.71 of the hand-made recipe's, which misses the same aim. The hand-made recipe, which ran faster here
than on the shared machine, delivers the values a little sooner than Kestrel. It loses on the first writes.

Two of Kestrel's six runs were slower than any of the hand-made recipe's. In both, the expiry committed on time
and the values were late. We blamed the first on the host, which withheld 5% of the processors' time in
that round, but it withheld almost none in the second. Each was the first drill on a fresh machine, so
we suspect the cost of touching a virtual machine's memory for the first time. We have not shown that.

After the work of [failover-burst.md](failover-burst.md) we ran the three in turn again, on 24 cores (`fdcaa20`):

| p99, s | Write gap | Beyond detection |
|---|---|---|
| Lease recipe | 6.02, 6.61, 6.58 | 0.82, 0.80, 1.09 |
| Hand-made | 3.99, 3.78, 3.32 | 2.27, 2.07, 1.58 |
| Kestrel | 2.37, 2.44, 2.33 | 0.69, 0.70, 0.69 |

Two earlier runs of the same Kestrel, whose etcd halves we failed to record, gave 2.45 and 2.55 s.

## Cost

Fenced writes per core-second at saturation, with the rate reached.

| Cores a member | Database commits | Single | 128 to a transaction |
|---|---|---|---|
| 32 | default | 1,360 (18,400/s) | 3,700 (33,600/s) |
| 4 | default | 2,040 (15,500/s) | 3,900 (36,700/s) |
| 2 | default | 2,240 (9,600/s) | 4,700 (35,400/s) |
| 1 | default | 1,990 (4,100/s) | 5,400 (19,000/s) |
| **2** | **1 s, 100,000** (2 runs) | 2,380-2,420 (8,800-9,900/s) | 5,600-8,000 (37,000-41,000/s) |

At the drill's open-loop 6,600 a second, with 8 cores a member, it is only about 720: there is less
to batch in each sync and each packet. Compare saturation with saturation, or load with load.

No setting came near the reference's 33,000 single writes a second. Offered all of it and 650,000
records (on a busy machine), one cluster fell to 1,000 a second and took 49 s to fail over. So the
benchmark measures one region's cluster.

## Wrong guesses

- We expected more cores to be harmless. With `GOMAXPROCS` at 32, five members spent 12 cores on
  6,600 writes a second, and leaving it there would have nearly doubled etcd's apparent cost.
- We expected rare database commits to speed up the burst. At 5 s they gave the worst run, and at
  1 s they helped only the cost.
- An earlier estimate for the hand-made recipe, 1.6 to 1.9 s, came from 100-byte writes with no read,
  a shorter timeout and a proxy without slow start. Real values and real TCP more than double it.

## Tuned again, to the blip alone

The hand-made recipe had waited 1.7 s only because Kestrel did. Giving it Kestrel's new 1.6 s would have been as unfair: Kestrel's TTL also keeps owners from *doubt*, and this recipe's owner has no deadline
to miss. It needs only to outlast the blip. So it now sends a datagram every 40 ms, and its blips have the drill's 1% loss and 20 ms of jitter.

| Silence | Of 200 sites, wrongly deposed in eight blips, three runs |
|---|---|
| 1.10 s | 0, 0, 1 |
| **1.15 s** | 0, 0, 0 |

The lease recipe's TTL stays 2 s, the least whole number above a blip. With the loss and jitter, and only one or two threads for a member, `lease-blips` did not finish in four tries of 105 to 200 s. We did not find out why.

The write gap's p99 in seconds, in turn on 32 idle cores (`7d4d27f`). Every run moved all 130,000 records, and none wrongly.

| System | Detection | Grant gap | Write gap |
|---|---|---|---|
| Lease recipe | 6.91, 6.81, 7.17 | 6.92, 6.82, 7.18 | 7.03, 6.95, 7.34 |
| Hand-made, election timeout 300 ms | 1.19 | 2.04, 1.57, 1.59 | 4.24, 3.24, 3.50 |
| Hand-made, **500 ms** | 1.19 | 1.68, 1.60, 1.92 | 3.18, 3.30, 3.57 |
| Kestrel | 1.33, 1.32, 1.38 | 1.81, 1.83, 2.08 | 2.03, 2.10, 2.43 |

By medians Kestrel takes 0.30 of the lease recipe's time and 0.64 of the hand-made one's. **It misses both aims**, 1.9 s and half of the best recipe. Half would be 1.65 s, and no heir may act before 1.6 s and then needs a round trip to write.
The hand-made recipe has the values sooner, since it does not wait for the old owner to stop believing, and loses on the first writes. Kestrel's own time goes to the election (1.33 s), the expiry's commit (0.19), the values (0.31) and the first write (0.25).
The host withheld the most processor time in Kestrel's third run. A calm write's median is 85 ms on etcd and 98 ms on Kestrel, which gathers writes.

Writes per core-second in the same runs, on 20 cores, with `kestrel bench growth` on the other 12:

| | etcd | Kestrel | Ratio of each pair |
|---|---|---|---|
| Single | 3,068, 3,652, 3,241 | 12,905, 12,353, 12,429 | 4.2, 3.4, 3.8 |
| Batched | 6,430, 7,015, 9,831 | 26,466, 24,620, 25,513 | 4.1, 3.5, **2.6** |

etcd's batched figure varies widely, and its best ever, 12,803, would make the ratio 2.

## With permits

At `2e7ed457` we ran three rounds in turn on 32 cores. In the last two the host withheld about nine cores: etcd's hand-made recipe deposed healthy sites before the fault, and Kestrel's drill did not end in the 90 s that we gave it.

| The first round | Grant gap p99, s | Write gap p50 / p99, s | Single; batched writes a core-second |
|---|---|---|---|
| Lease recipe | 7.25 | 6.27 / 7.37 | |
| Hand-made | 1.74 | 2.73 / 4.56 | 3,270; 5,595 |
| Kestrel | 1.89 | 2.01 / 2.20 | 12,693; 24,648 |

That is 0.48 of the hand-made recipe, but of its slowest run on an idle machine. **The aims of 1.8 s and of five times etcd's writes are both missed.** In the other rounds Kestrel made 9,535 and 9,091 single writes a core-second.
A saturated cell's profile is flat too: applying 17%, system calls 17%, checkpoints 14%, allocation and collection 16%.

Most of `kestrel bench operations` took longer than on 0.4.0, which ran on another machine. Searches in a row now take 10 ms each, which is the least time between a node's questions for the time. One short pair with 0.5.0 showed no difference in those, in a put, or in 1,000 readers.
