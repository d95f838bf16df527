# A side of a split that freezes whole gives old reports

- **Found by** the developers (`TestASideOfALongSplitThatFreezesWholeStillGivesOldReports`).
- **Shows:** a region is cut off, and then freezes with all its clocks, dates and tools. After the thaw its answers have reports from before, and those within the region had no flag.
- **Cause:** nothing on that side has moved, and no witness of the time can be reached.
- **Fix, in part:** an answer for which no witness has replied is always flagged, as `NO_WITNESS` unless it has another gap. The reports in it can still be old.
  The flag was later [widened](frozen-witness-vouches.md) to every minority of the regions.
- **Cost:** a node that reaches no other region flags even an answer that is within its region, or has met its limit. In a fleet of two regions that includes the survivor.
- **Test:** `TestEveryAnswerThatNoWitnessVouchesForIsFlagged`. The first test now also requires the flag.

## Three attempts to keep the old reports out

Each was built and simulated: three regions of eight sites, 80 queries a second, and one region cut off for 25 s and then frozen for 14 s. The counts are sums over ten seeds.

| On a side with no witness | Answers with old reports: asked before the freeze, and after it | Median time of a search there |
|---|---|---|
| Answer at once, as now | 118 and 170 | 1.0 s |
| Fetch again until every report was made after the query came | 303 and 0 | 2.2 s |
| Wait 5 s before each answer | 272 and 0 | 5.0 s |
| Return no hosts | 0 and 0 | None finds anything |

We had expected a wait to help. It only moves the fault, since more queries are then under way when the freeze comes. With the sites freezing over one second, the first three gave 318, 88 and 445 in all.

**Why nothing else can work.** Take any run in which a side that is cut off hands over a report. Now freeze the whole side for a minute just before that. Every process reads the same clocks and messages,
so it hands over the same report, a minute old. So the only side that never gives an old report is one that gives none. That would end search in every region that is cut off, though no clock has stopped.
The manual promises search there, and `TestASiteCutOffFindsItsOwnHosts` requires it. A tool that would rather have none can now get that, by dropping flagged answers.
