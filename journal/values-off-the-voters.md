# Can the values leave the voters?

They can, and it would bring the gap to about 2.1 s, or 6 s in the grown fleet. **But the gain comes from spreading, and a cell for each site gets the same with one protocol. Do not separate the values.**

This is a model-made study of `1cd84bd9`. `experiments/spreadvalues` has the prototype, the count and the Spin model, and its `burst-parts.patch` adds two drills. Runs had four cores of a crowded machine, and data in memory. Commas separate runs.

*Shelves* are the best candidate (e). Each voter keeps a home's values at another site of its region, and counts an entry once that site has synced them. Raft orders only headers.

## 1. Counted on paper (`count.py`)

The burst falls on 350 machines. Link and processor are one resource: 350 Mbit/s, in and out together, fills the core. The calm leaves half of it. A record costs a voter 7 µs, its bytes 20 and its heir 60 (section 2).
Homes have one to eight shares. Each pair is [the usual fleet; the grown one](where-the-time-goes.md). A MB is 690 packets, without acknowledgements.

| Design | Calm MB/s, mean / busiest | Calm packets/s, mean* | Burst MB, mean / busiest | Round trips: write, burst | Gap p99, s |
|---|---|---|---|---|---|
| Today, cells of 20 | 1.3/5.8; 6.7/29 | 1,660; 6,600 | 4/28; 40/280 | 1, 1 | 3.7; 22 |
| Cells of 5 | 1.3/2.5; 6.7/12 | 1,900; 6,700 | 4/8.5; 40/85 | 1, 1 | 2.3; 7.8 |
| (a) No leader | 1.1/1.4; 5.4/7.1 | 2,040; 6,900 | 4/5.8; 40/58 | 1, 3 | 2.1; 5.6 |
| (b) Value, then hash | The same | 2,460; 7,700 | The same | **2**, 2 | 2.2; 6.0 |
| (e) Shelves | The same | 3,060; 8,400 | The same | 1, 1 | 2.1; 5.9 |
| **A cell for each site** | The same | 2,000; 6,800 | The same | 1, 1 | 2.1; 5.8 |
| That, with heirs at its voters | The same | The same | 2/3.8; 20/38 | 1, 1 | 2.1; 5.6 |
| (c) Only first writes | Today's | Today's | 4/13; 41/129 | 1, 2 | 2.8; 12.7 |
| (d) Seven voters | 7/5 of today's | 7/5 of today's | 6/26; 59/261 | 1, 1 | 3.6; 21 |

\* From the prototype's packets for each write, without renewals or search. The busiest machine handled 5,500 a second with a cell of 20, 2,000 with shelves and 500 with (a). Grown, those were 22,000, 4,100 and 1,500.

The count agrees with the journal's 3.47 s on 500 machines, and 2.3 to 2.5 s for cells of five.

**The physical limit is 1.75 s, and 2.6 s grown.** A new value needs three copies. If the heir's machine is one, and has the old value, that is two sends of 1.3 kB, spread evenly, after 1.66 s.
Over all 933 machines, at 250 ms, the grown limit is 2.2 s. But grown, the calm's packets alone take 34 to 68% of a mean core, so half is not really spare: **by this count no design reaches 5 s on 1,000 cores.**

Erasure coding cannot help: with three survivors, and two more losses to outlive, each needs a whole copy. Witnesses leave fewer than three copies, which breaks promise 2.

## 2. Measured on today's code

    kestrel drill burst-parts --warmup 0s --calm 1s --records R --writes W --value-bytes V LIMIT

One cell is lost. Only its survivors are held to `--site-cpu`. Each entry is the gap at p99, and in brackets the busiest survivor's core-seconds.

| Records, limit | Writes/s | 1,300 B | 32 B |
|---|---|---|---|
| 13,100, 0.15 core | 660 | 3.55, 3.39, 3.60 (0.38 to 0.40) | 2.35, 2.34 (0.18, 0.17) |
| | 10 | 3.08, 3.13 (0.34, 0.34) | 2.12, 2.33 (0.14, 0.16) |
| 13,100, 100 Mbit/s | 660 | 2.90, 2.63 | 1.79, 1.96 |
| 134,000, 0.5 core | 3,340 | 9.49, 8.72 (4.2, 4.0) | 2.93, 3.37 (0.8, 1.0) |
| | 10 | 9.99, 6.40 (4.3, 2.6) | 3.51, 3.08 (0.9, 0.8) |
| 134,000, 350 Mbit/s | 3,340 | 7.57, 6.10 | 3.76, 3.19 |

Bytes are half of a voter's burst, and three quarters at ten times the records. The calm's writes cost up to 0.5 s at the usual density. Large runs with large values also filled our cores, and the first of each ran beside Spin.
The last column bounds (b), (c) and shelves, since it moves the bytes for free. **Small cells reach that bound with real values:**

| `--sites 20,24,12 --records 13020 --writes 660 --site-cpu 0.15` | Gap p99, s | Calm cores, noisy |
|---|---|---|
| `--sites-per-cell 20` | 2.90, 2.42, 2.52 | 0.5 to 0.6 |
| The same with 32 B | 1.86, 2.22 | |
| 5 | 2.05, 2.17 | 0.5 to 0.7 |
| 1 | 2.15, 2.10, 2.01 | 1.1 to 1.4 |
| 1, grown: `--sites 7,8,4 --records 46600 --writes 1170 --site-cpu 0.5` | 2.49, 2.61 | |
| 1, at 100 Mbit/s in place of the processor's limit | 2.71, 2.97 ([failed](#finds)) | |

**A spare survivor needs no sixth voter.** `burst-straggler --site-cpu 0.05` slows only a far follower. `--voter-spread 2-2-1` took 9.57 and 7.63 s, and `1-2-2` took 2.37 and 2.89, on a very noisy machine.

That matters after spreading. By count, one or two stalled machines of 350 then hold 1% of the records, where today it takes one of 30. If 1% of machines stall, p99 is hit in over 85% of runs, against 26%.

## 3. The prototype, measured

    go run ./experiments/spreadvalues -design DESIGN [-records 46000 -homes 7]

It has a process for each machine, TLS, synced logs, and 100 Mbit/s each way on the test network. It has no state machine or client, so it times only the bytes. The gap assumes an expiry at 1.45 s.

| Design | Gap p99, s, four runs | Grown, seven homes, two or three runs | Calm write p50, ms (`-writes 33 -gather 20ms`) |
|---|---|---|---|
| `cell`: today | 3.15 to 3.19 | 16.9 (all 20 homes, one run) | 98 (gathered by the leader) |
| `stores`: (a) | 2.21 to 2.46 | 5.43 to 5.50 | 102 |
| `hashes`: (b) | 2.22 to 2.42 | 4.44 to 4.58 | 194 |
| `shelves` | 2.29 to 2.49 | 4.36 to 4.40 | 111 |
| `shelves -local`: heirs beside them | 2.02 to 2.11 | 4.07 to 4.19 | |
| `shelves -cold`: no prepared connections | 2.50 to 2.76 | | |

One far store with a third of its link made `cell` take 6.4 to 6.8 s, and `shelves` 2.3 to 2.5. The router was late in most spread runs. All 20 grown homes filled our cores, and took 7.4 to 8.0 s, or 4.3 to 5.1 with `-local`.

**Spin** (`check.sh`) verifies the fencing of (a) at five sizes, of up to five stores and 9.6 million states, and rejects seven broken variants. Three fences with both a reader and a lost disk did not fit in 6 GB. It shows that:

- A grant needs **two** rounds at the stores. Our first prototype skipped the second when all agreed. A deposed owner's later write to the absent stores can then win at the next failover.
- A lost disk needs a new epoch, and a read must write back.
- A write that a majority has rejected may still apply, so "fenced" becomes "unknown".

Shelves were not modelled.

## 4. What is endangered (read, and argued)

| | (a) | (b), shelves |
|---|---|---|
| One writer | **False today:** any process with the fence and identity may write (`lease/release.go:19`), also conditionally | Not needed |
| Watches, feed, lists, backups as of one moment | A home has no order. Cursors change | Kept, but read from 100 sites, whose garbage collection must know |
| Batches; quotas | Batches need recovery; quotas need escrow | Kept |
| Old and emptied disks | A second recovery protocol | A voter vouches for another's disk. Copies need scrubbing |
| Promise 3 | Permits must test each home's stores | The same. One dead shelf stops a survivor's whole log, until it falls back |
| Moves | Two protocols | Values are copied between shelves |

## Verdict

Candidate (a) is a group for each site without the order that the promises need. (c) is slower than the existing `sites_per_cell: 5`. In steps that each land alone:

1. Try `1-2-2` on the fleet. It also suits a cell for each site, whose leader dies with its owner anyway. Losing a backup region then leaves no slack.
2. Share per-cell costs among pairs of nodes. They, and not the bytes, are what makes small cells dear.
3. Shrink cells to five sites, and further where the records call for it. Keep the prepared connections, and trace the tail on narrow links.
4. Have the surveyor prefer heirs at a lost cell's voters. That halves the bytes, but loads fewer heirs: 0.3 s in the prototype, and nearly nothing by count.

Build shelves only if step 2 fails, or single homes outgrow a machine, since only they can split a home. The steps would be: handles for values in `lease`; copies for every write; shelves for first writes; readers that fetch; placement, repair and collection.
Only the last brings the whole gain.

## Wrong guesses

- We expected spreading to double the calm's packets. A write's rose from 8.3 to 10, though to 15 with shelves.
- We expected records to cost a voter more than their bytes.
- We expected small cells to win on narrow links. Only the median did.

## Finds

This study shows no fault of the product, so it has no cases.

One drill failed once, and was not traced. It had 56 cells on four full cores, and 574 false failovers. After the region's return 26 writes were fenced. Its twin passed.

    kestrel drill burst-parts --warmup 0s --calm 1s --sites 20,24,12 --sites-per-cell 1 --records 13020 --writes 660 --value-bytes 1300 --site-bandwidth 100Mbit
