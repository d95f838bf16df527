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
| Voters evicted a session that they still heard after 7 s without proof, unless they were late themselves. The queue was at relays and leaders | A site says whether it is cut off or only slow. A slow one stays while a quarter of the sessions in other regions are late. A cut one stayed while five others were unproven and most were late. **Both went too far, and were [cut back](bug-cut-owners-excuse-each-other.md)** |
| Nine reports in ten were of standbys that were heard, and attached again at once | One that holds and awaits nothing is not reported while it is heard. It inherits nothing until it is proven |
| A node attached a session for a handoff just as the session left. No node renewed it there, so the record was lost when that attachment expired | The Go client stays a guest of the node that it left for 6 s, and opens again if that names a new attachment |

The last is our reading of the single records that were lost: each had been handed over, and its new owner was silent in that cell alone. The one grant that we
could follow reached its controller only after the next owner's.

## Runs

Two or three at a time, on ten cores each of an otherwise idle machine. Only the last two rows have the last fix of the table.
All had the excuses that were later cut back, so they do not show what the release does.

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

- **Cost:** an idle machine's failover is shared by fewer leaders. [Smaller cells](cell-size.md) had gained up to a second there, which we did not measure again.
  An owner whose answers come too late keeps leases that it cannot act on, for as long as no other session stays proven. A move costs 6 s of a guest's renewals.
- **Tests:** `TestAFleetThatIsShortOfTimeEvictsNobody`, `TestLatenessCostsNoLeaseWhileNobodyDoesBetter` and `TestAGuestTakesNothingFromTheSessionsOwnSite` in
  `internal/core/liveness`, `TestAnAttachmentThatTheLastNodeMadeIsCarriedToTheNext` in `client`, and `TestARegionWithManySmallCellsEmptiesTheRestAndUsesThemAgainAsItGrows` in `internal/control/steward`.
