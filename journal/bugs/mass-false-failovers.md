# A fleet that was short of processor time evicted healthy owners

- **Found by** the developers' runs at 3,000 sites, and then an independent model-run test on ten cores:

      kestrel drill region-dark --regions 8 --sites 40 --records 208000 --writes 10560 --reads 960 \
          --handoffs 21 --hosts 16000 --queries 544 --calm 10s --fault-for 40s

- **Showed:** 1,952, 1,304 and 2 false failovers. With cells of 20 sites there were none.

## Causes and fixes

We ran a smaller fleet with each report's reasons printed.

| Cause | Fix |
|---|---|
| Cells of 5 to 7 sites used up the slack | 20 sites again, and twice the bytes before a region gets more. A region that uses over 1.5 times the cells it needs empties the smallest |
| A collector answered only the site that had last renewed a session, and a relay kept only that site's cells. So a guest made the session's own node deaf, and the session moved. Regions of up to 64 sites have collectors only in a fleet of over 16 cells | Both sites are answered, and their renewals are joined |
| Voters evicted a session that they still heard after 7 s without proof, unless they were late themselves. The queue was at relays and leaders | A site says whether it is cut off or only slow. A slow one stays while a quarter of the sessions in other regions are late. A cut one stayed while five others were unproven and most were late. **Both went too far, and were [cut back](cut-owners-excuse-each-other.md)** |
| Nine reports in ten were of standbys that were heard, and attached again at once | One that holds and awaits nothing is not reported while it is heard. It inherits nothing until it is proven |
| A node attached a session for a handoff just as the session left. No node renewed it there, so the record was lost when that attachment expired | The Go client stays a guest of the node that it left for 14 s (at first 6 s, which a stalled leader outlasted), and opens again if that names a new attachment |

The last is our reading of the single records that were lost: each had been handed over, and its new owner was silent in that cell alone. The one grant that we
could follow reached its controller only after the next owner's.

## Runs

Two or three at a time, on ten cores each of an otherwise idle machine. Only the last two rows have the last fix of the table.
All had the excuses that were later cut back. [Later runs](#runs-after-the-excuses-were-cut-back) show what the release does.

| Build | Result |
|---|---|
| 0.4.0, three runs | None finished in 290 s. Each had moved about 50,000 records where 26,000 were due, and saved 700 to 2,200 writes a second |
| This, three runs | 1, 0 and 0 false failovers, and no violation. Write gap p99 2.9, 3.8 and 2.5 s. The longest search took 3.7 s |
| This, two runs beside one with 56 cells | **All three collapsed** after the region's return, and moved 67,000 to 83,000 records. In the two, hardly a lease was in doubt, half the writes were saved, and a replica never caught up. We do not know why |
| With the last rule for cut sessions, and tracing; five runs | Stopped at 185 s. One had finished, with 1 false failover. Each had 8 to 25 expiries of healthy sessions with records, and we looked at the first few: each had one record, and was not heard in that cell |
| 800 sites on 32 cores, dark until repaired; one run | Passed: no false failover, write gap p99 3.3 s |
| With the last fix, two at a time | Both passed: no false failover or violation. Write gap p99 3.7 and 3.9 s |
| The same, three at a time, while the host withheld some time | Two were stopped at 225 s, before their checks. The third had no false failover, but **2,531 violations**; those printed were grants after 15 s, and the gap's p99 was 22 s. We did not find out whether the stricter rule for heirs adds to that |

With 56 cells on ten cores, or 40 on seven, the fleet still collapses: writes fall to a tenth and failovers take over 15 s.

- **Cost:** an idle machine's failover is shared by fewer leaders. [Smaller cells](../cell-size.md) had gained up to a second there, which we did not measure again.
  An owner whose answers come too late keeps leases that it cannot act on, for as long as no other session stays proven. A move costs 5 s of a guest's renewals, and a third of them for 9 s more.
- **Tests:** `TestAFleetThatIsShortOfTimeEvictsNobody`, `TestLatenessCostsNoLeaseWhileNobodyDoesBetter` and `TestAGuestTakesNothingFromTheSessionsOwnSite` in
  `internal/core/liveness`, `TestAnAttachmentThatTheLastNodeMadeIsCarriedToTheNext` in `client`, and `TestARegionWithManySmallCellsEmptiesTheRestAndUsesThemAgainAsItGrows` in `internal/control/steward`.

## Runs after the excuses were cut back

One at a time on ten cores, while other work loaded the machine's other 22 by varying amounts. The causes and cures are in
[an overload outlasted its cause](overload-outlasts-its-cause.md) and [two excuses had no limit](excuses-without-end.md).
We watched the first eight with a profiler or a scraper on the same cores, and stopped those that had already failed.

| Build | Result |
|---|---|
| `f6fc1d2` | **Collapsed** in the calm, to under 100 writes a second. Stopped at 261 s |
| The same | About half of the writes in the calm, and some 1,300 records wrongly moved. Stopped at 98 s |
| Without guests, second relays, direct renewals or extra threads | The calm held. **6,706 false failovers**, after the return |
| Threads, dials and moves rationed | Thousands of records wrongly moved, in the calm and after the return. Stopped at 259 s |
| New excuses | **Collapsed** in the calm. Stopped at 189 s |
| Callers back off; 3 cores taken away for 15 s | Had not recovered 100 s later. Stopped |
| Half the digests | Recovered from the first burst, and not from the return. 18 expiries of healthy owners. Stopped at 320 s |
| A starved cell's silence is lateness; hubs; leaders kept | Passed. Write gap p99 4.1 s. One healthy session expired before it had seen its one grant |
| No handovers while starved; longer farewell; two runs | Both passed. Write gap p99 7.3 and 3.8 s |
| `ccdb268`, five in a row | **All passed**, with the figures below |

| Run | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Write gap p99, s | 6.0 | 5.3 | 4.1 | 3.6 | 6.3 |
| Longest grant gap, s | 6.7 | 4.8 | 3.2 | 2.4 | 4.7 |
| Longest search from the fault on, s | 4.2 | 3.8 | 6.5 | 6.1 | 4.8 |
| Searches that failed from the fault on | 2 | 0 | 12 | 3 | 1 |
| Healthy controllers' failed writes | 163 | 0 | 2,939 | 1,574 | 0 |
| Fewest writes a second, over 5 s | 6,640 | 7,624 | 5,978 | 7,865 | 7,636 |

These five met a lighter calm than the early runs did: none of their searches' flags before the fault reached 2%, against 6 to 31% in earlier ones that were checked.
We cannot say how much of that is the machine. The old build was not run again beside them.

One larger run on the same ten cores, with `--sites 48 --repair` and the load in proportion, **failed**: repair had not finished after 3 minutes, and writes fell to a quarter for a time.
Leaders logged three expiries outside the dark region. We stopped it 9 s after the region's return, before its check.

One more rule came of these runs. A starved relay was silent for 1.3 s, and two voters reported its whole region. So a silent region got up to 3 s more
while its cell was starved. That wait has since given way to the first rule below.

## Whose silence is it?

We traced every voter's reports in a fleet of 384 nodes that had collapsed. In five minutes its leaders expired 26 times outside the dark region, never over three leases at once.
Those that we looked at had been handed a record in that cell, and hardly heard there. Single voters reported many more, mostly for their own lateness.

| What was taken for evidence | Now | Test, in `internal/core/liveness` |
|---|---|---|
| A region's renewals had stopped, which one late relay can do | It has gone only if the cell's voters there are silent too. Otherwise each session has the patience that it would have alone | `TestARegionHasGoneOnlyIfItsVotersAreSilentToo` |
| The time for which a starved voter was out of touch, up to 8 s of a session's 10 | That counts [only against the bound](pausing-voter-stops-failover.md) | `TestAStarvedCellsLapsesEndOnlyASilenceThatHasReachedTheBound` |
| An excused session was reported after 7 s of silence, and a proven one after 10 s | They are alike | `TestAnExcusedRenewalBuysTheSilenceThatAProvenOneDoes` |
| One starved voter made a relay halve its cell's digests | It takes a majority, or the leader | `TestOneStarvedVoterMakesNoStarvedCell` |

**Cost:** on a busy fleet, a dark region's few records in cells with no voter there move after up to 6 s. A starved leader still has its 4 s: we found no evidence that tells it from a frozen one.

These runs had ten cores, and other work shared the machine and its disk. All are listed.

| Build | Fleet | Result |
|---|---|---|
| `6b81075` | 384 nodes, `--repair` | **Collapsed** in the calm, to 200 writes a second, and recovered after two minutes. Stopped at 300 s, before the return |
| The same, traced | The same | Repaired in about 90 s, which the drill missed. **Collapsed** after the return, and was still so six minutes later. Stopped |
| `aa7a481`, traced | 352 nodes, `--repair` | Passed, with no expiry outside the dark region. Write gap p99 6.5 s, longest search 6.8 s |
| `5000115` | 320 nodes, five in a row | No false failover. Four passed, and **the third failed** with 12,090 grants after 15 s |

| Run | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Write gap p99, s | 6.4 | 7.6 | 24.5 | 7.7 | 8.0 |
| Longest grant gap, s | 5.4 | 9.1 | 24.7 | 8.7 | 9.5 |
| Longest search from the fault on, s | 5.2 | 3.5 | 8.4 | 4.4 | 6.8 |
| Median write in the calm, s | 0.37 | 0.36 | 2.02 | 0.34 | 0.33 |

The third was slow from its start with hardly a lease in doubt, and one expiry took 8 s to commit. That points to the shared disk, which we did not measure.
So five clean runs in a row are still owed, and nothing here cures the collapse of 384 nodes. There leaders got 5% of a core, as did every other busy process.

The drill had waited for one moment at which no voter of any group was late. For the runs on an idle machine it needed only each group to have been seen whole with the voters that it had.
That was less strict, so it waits for one moment again. The fleet of 384 nodes has not been run since.

## On an idle machine

Ten cores of a 32-core AMD EPYC that ran nothing else. The two builds of each pair took turns.

| Build | Fleet | Result | Write gap p99, s | Longest grant gap, s |
|---|---|---|---|---|
| `0d9c14a` | 320 nodes | All five passed. The longest search took 1.6 s | 3.36, 2.91, 3.16, 2.49, 3.27 | 2.60, 2.27, 2.19, 1.95, 2.39 |
| `1d107de` | The same | **The first failed**, with 6,499 false failovers. Four passed | 10.8, 3.34, 3.39, 2.86, 5.57 | |
| `0d9c14a` | 384 nodes, `--repair` | All three passed. One had 215 failed writes, and a stall of 7.9 s | 6.71, 3.41, 3.69 | 3.69, 3.50, 2.55 |
| `07a3f0d` | The same | All three passed, with no failed write. Repair took 55 to 65 s | 3.79, 3.88, 4.46 | 3.81, 3.07, 3.87 |

The larger fleet kept 9.3 of the ten cores busy, and its leases were in doubt 97,000 to 1.3 million times a run.

## It collapses on an idle machine too

Later runs of the 320 nodes, again on ten cores of a virtual machine. Every run is listed. Where a run was stopped, its history was not checked.

| Build | Machine | Result |
|---|---|---|
| `1d107de` and `3ab45601`, three each in turn | A fresh one | None finished in 420 s, with all ten cores busy. No output was kept |
| `c6bf39d8` | Shared with other tests | **Failed**: 649 false failovers, no violation, write gap p99 10.1 s |
| `c6bf39d8` | Idle but for a build on other cores | Passed, with a write gap p99 of 3.32 s. After the region's return 6,714 writes failed, and the longest stall was 94 s |
| `87305d4` | The same | **Collapsed** to under 250 writes a second, and was stopped after 240 s |
| `c6bf39d8` | Idle | **Collapsed**, and was stopped after 240 s |

The run that passed took 1,656 s of processor time, where earlier builds took about 1,000. Whether the machines were slower or the builds dearer was not separated,
but 0.4.0 took over 4,200 s without finishing, where it had taken under 1,900. So the five clean runs above needed some slack, and the collapse is not cured.

## The short form

CI runs `starved-return`. Starving its voters did not reliably fail 0.4.0, nor did pausing all its nodes in turns of 0.8 to 2.4 s: that release excused sessions whenever the voters were late too.
So the drill goes on to make every answer late while the voters are punctual. `1d107de` with that scenario had 1,417 false failovers. It is too small for the collapse.
