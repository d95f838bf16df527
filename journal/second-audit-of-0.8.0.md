# A second audit of 0.8.0

This check is model-made, by a tester that wrote none of the product. It covers what came after [the first](audit-of-0.8.0.md): six voters, paced bursts, staged moves and the new features.
It ran real processes on five cores of a busy machine, mostly two or three fleets at a time. It saw no lost write, repeated fence, second believer or stale read.

## What it found

| Finding | Shown by | State |
|---|---|---|
| **A large cell misses the 15 s if a region is lost just as another returns.** See below | `benches`, with `SCENES=swap` | Open at `996c9526` |
| **`revert` took the backup of an unrelated cluster** with the same name, which by default all have. It made 102 foreign records, deleted the live one, and exited 0 | `guards` | Fixed in `5a282779`, and checked |
| The audit never drew six voters, and none of its short runs asked for them | Reading `audit/chaos/run.go` | `996c9526` gives CI such runs |
| The audit can raise a false `watch-catches-up`. It ends by killing its actors in turn, so records pass to waiters in the 0.3 s before the watches end | Seed 9004 | Fixed: it stops them all before it kills any. The rule is unchanged |
| A reservation's key may name an amount twice. `cores=3,cores=1` was granted where two cores were left. Only a client that makes its own keys can do that | `guards` | Open |
| `rebalance --wait -1s` exits 5, not 2. `route` ends at an input line of 1,000 bytes, and answers no later key | `guards` | Fixed. It took a line of over 64 KiB to end `route` |

### A region that returns as another is lost

Three regions have two sites each. One is cut off for 25 s, and the cell's own region is cut as that heals. Both returning voters then need a whole copy before the cell can commit,
which took 5 to 7 s. The lost owners expire only when their permits have run out, after 10 to 12 s, and the burst comes on top. It holds two regions' records, since failback has not begun.

| Records of 1 kB in the cell | To deal | The five cores | Last grant, s |
|---|---|---|---|
| 24,000 | Up to 16,000 | Shared | 4.7 to 10.9, in eight rounds with other regions and cuts of up to 33 s |
| 120,000 | 80,000 | Shared with a second fleet, 85% busy | 14.1 and **24.0** |
| 120,000 | 80,000 | Alone | 12.9 and 13.1 |
| 198,000 | 132,000 | Alone | **18.9**, with none in the first 10 s |

    IN_MEMORY=1 SEED=9404 ROUNDS=1 SCENES=swap WAITS=25 RECORDS=198000 BYTES=1000 RATE=300 experiments/audit080/benches bin/kestrel

The cells that missed have two homes of 60 or 100 MB, and are larger than the fleet's splits aim for. A plain loss of as many records was not run beside them, nor was a narrow link, which would slow the copies too.

## The promises

| Promise | Checked by | Result |
|---|---|---|
| Fences rise, writes are saved, one believer, linearizable reads, whole bundles, with six voters | The audit, `six-voters`, `benches` | Held |
| Any two losses, also while a voter is benched | `benches`: writes reach three voters, and two get empty or old disks | Held, in six rounds |
| A grant in 15 s, with a reboot, pause, copy, move or leader's death near a region's loss | `six-voters`, with bursts of 15 to 30 MB a cell | Held, in 19 rounds, two of them with five voters. The slowest first write came 12.4 s after the loss |
| The same while a drain or the fleet itself moves a voter; after a third voter's loss; after a second region's, 30 s later | `benches` | Held, within 6.3 s |
| The same when another region returns | `benches`, `six-voters` | Broken as above. Small cells took up to 11.7 s |
| 0.7.0 rolls forward with no failed write, its cells split, and its backup restores | 0.7.0's audit, `six-voters` | Held: none of 52,346 writes failed in two rolls, and no lease moved |
| Reservations are never overbooked, and stay booked through failovers | `pools-in-storm`, `guards` | Held, with 243 inherited in storms |
| A rebalance moves whole bundles at most once, fails no write, and keeps to certificates | The same | Held, in 12 runs: calm, beside moves, with a leader's death, and killed |
| A router that is not behind has every change of owner that is over 3 s old | `six-voters`, `pools-in-storm` | Held, in over 45 million lookups |
| No record expires early, and the next fence is higher | The same, `going-back`, `guards` | Held, in over 9,000 expiries |
| `revert` and `restore --until` give that moment, with whole bundles, never behind an owner, and can be repeated after a kill | `going-back` | Held, in 12 reverts and 6 restores. The moment's truth is a list, not a plain backup |
| Roles, prefixes and bad input | `guards` | 114 of 116 probes held in the last run |

## The runs

The checkers are in `experiments/audit080`, and each takes `bin/kestrel` as its argument. All but `guards` and the two marked *disk* ran with `IN_MEMORY=1`. `OLD` is the program of 0.7.0.

| Command | Build | Result |
|---|---|---|
| `SEED=9101 ROUNDS=11 six-voters` (*disk*) | `66038a21` | Held |
| `SEED=9102 OLD=OLD SIZES=11,2,2 ROUNDS=2 SCENES=leader,heir six-voters` | `66038a21` | Held with five voters, and one cell split into three. It broke off before the restore (1) |
| `SEED=9103 OLD=OLD SPREAD=2-2-2 ROUNDS=6 SCENES=move,heir,move,copy,reboot,leader six-voters` | `996c9526` | Held |
| `SEED=9401 ROUNDS=16 benches` | `66038a21` | Held |
| `SEED=9402 ROUNDS=8 SCENES=swap WAITS=11,14,18,24,33 RECORDS=24000 BYTES=1000 benches` | `66038a21` | Held |
| `SEED=9403 ROUNDS=8 SCENES=swap SIZES=2,2,2,2 WAITS=10,11,12,14,18,22,24 RECORDS=9600 BYTES=1500 benches` | `66038a21` | Held |
| `SEED=9404 ROUNDS=2 SCENES=swap WAITS=25 RECORDS=120000 BYTES=1000 RATE=300 benches` | `66038a21` | **Failed** |
| The same alone, to see what the crowd had added | `66038a21` | Held |
| The same alone, with `ROUNDS=1 RECORDS=198000` | `579ed7b9` | **Failed** |
| `SEED=9407 ROUNDS=3 SCENES=two SIZES=2,2,2,2 RECORDS=9600 BYTES=1500 benches` | `579ed7b9` | Held |
| `SEED=9408 ROUNDS=8 SCENES=drain SIZES=3,3,3 RECORDS=14400 BYTES=1500 benches` | `579ed7b9` | Held |
| `SEED=9409 ROUNDS=4 SCENES=slow SIZES=3,3,3 RECORDS=14400 BYTES=1500 benches` | `996c9526` | Held |
| `SEED=9410 ROUNDS=8 SCENES=halves,thin,halves,another benches` | `996c9526` | Held |
| `SEED=9201 pools-in-storm` | `66038a21` | Held (2) |
| `SEED=9202 SECONDS_OF_LOAD=100 pools-in-storm`, and `SEED=9203` | `66038a21`, `996c9526` | Held |
| `SEED=9301 going-back` (*disk*), and `SEED=9302` | `1d7ea70e`, `66038a21` | The reverts held. Both broke off before the restores (1) |
| `SEED=9303 going-back` | `66038a21` | All records were right. Two flags by the checker's fault (3) |
| `SEED=9304 going-back` | `579ed7b9` | Held |
| `guards`, four times | `1d7ea70e` twice, `66038a21`, `579ed7b9` | The findings above. The first broke off (4) |
| `PLANT=lost`, `belief`, `route` and `early` in `six-voters`, and `overbook` in `pools-in-storm` | `66038a21`, `996c9526` | Each planted error was flagged |

The audit ran with `-spread 2-2-2 -pace 100ms -whole`, and these:

| Flags | Build | Result |
|---|---|---|
| `-seed 9001 -rounds 10 -fleet 3,3,3 -large 20 -overlap 4 -faults reboot,empty-disk,old-disk,pause,dark-region,region,one-way-region,reboot-and-kill,move-home,leader-link` | `1d7ea70e` | Held: 66,481 saved writes. It timed no failover |
| 0.7.0's, with `-binary OLD -next bin/kestrel -seed 9002 -rounds 8 -fleet 3,3,2 -large 20 -overlap 2 -faults kill,pause,empty-disk,old-disk,controller,dark-region,move-home -beside roll` | `1d7ea70e` | Held: 111,712 |
| `-seed 9003 -rounds 8 -fleet 2,2,2,2 -bulk 4 -large 20 -lasting -overlap 2 -faults reboot,empty-disk,old-disk,pause -beside dark-region` | `1d7ea70e` | Held: 117,021 |
| `-seed 9004 -rounds 10 -fleet 3,3,3 -guests -feeds -backup -overlap 4` | `1d7ea70e` | **Failed** `watch-catches-up` six times, and nothing else: 78,921. The three that it printed are grants from after it began to kill its actors |
| `-seed 9005 -rounds 9 -fleet 3,3,3 -python python -java CLASSES -large 20 -overlap 3 -faults reboot,empty-disk,old-disk,pause,dark-region,controller,reboot-and-kill,drain-site -beside move-home` | `996c9526` | Held: 76,254 |

### Changes to the checkers

Nobody else has reviewed these.

1. They set up the cluster for a restore wrongly: twice they awaited health while its homes were closed, and once they broke its `node.yaml`.
2. In this run the checker skipped its rules on rebalances. The printed counts meet them, but the killed one had not begun.
3. It took the old fence that a restored record shows, while it has no owner, for a grant. It now has an heir granted every record, and compares those fences.
4. `guards` expected wrong exit codes for a pool with no controller and for `route`. It took `r0-s0` for a bad prefix, which names that home. It twice damaged a part of the changes that the revert did not need, which gives a warning. Its long line for `route` is now 512 bytes.

## What it did not test

- Near heirs, wanted records, and the forecast.
- The features from Python and Java under load or with faults of nodes. They were only called on a calm fleet, apart from an inherited reservation.
- Skewed clocks, which matter to the dates of a followed backup; power cuts that drop unsynced data; narrow links; caps on memory.
- Fleets of over 15 sites, and whether a copy really resumed when its source was killed.
- A rebalance's *at most once* during a controller's failure, and a revert beside quotas, live damage or units of over 1,024 records.
- `going-back` was never seen to catch a planted fault.
