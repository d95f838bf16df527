# A witness of the time vouched though it froze too

- **Found by** an independent model-run test (`search/frozen-witness-vouches`).
- **Showed:** two regions of three froze with their clocks, dates and tools. For up to 0.3 s after the thaw, unflagged answers had reports that were 14 s old.
- **Cause:** a node asked only the nearest other region for the time, and took the first reply.
- **Fix:** it asks every other region, and a result waits for them all. Once one has replied it waits at most 0.9 s, and not at all for a region that has been silent for 6 s.
  It is flagged unless a majority of the regions vouch for it. A fleet of one region asks four neighbours. The waits run on the machine's clock, since the reply of a region
  that froze for less long makes the fleet's time leap. The messages are as they were.
- **Cost:** among 3,000 simulated sites in 15 regions, 202,000 messages a second in place of 73,000, and 79 MB in place of 73. A local search takes 253 ms at p99 in place of 83.
  A node that is asked keeps a connection to each other region. Searches take 0.9 s for the first 6 s in which a node finds a region dark. With four regions or more, a side with half of them or fewer flags every answer.
- **Test:** the case, which is a race, and `search/frozen-witness-replies-first`, which is not. `TestWitnessesThatFrozeTooCannotVouchWhileAnotherIsReached`, `TestAMinorityOfRegionsCannotVouchAlone`
  and `TestARegionThatFrozeForLessLongDoesNotEndTheWaitForTheOthers`. The test of an answer's cost now expects the round trip to the farthest region.

An earlier prototype flagged every answer that lacked a reply, and so every search while any region was dark. It was not kept.
Relays could ask for a whole region and save most of the messages. We did not build that, since each local search would then depend on one more node. A node's own queries share a question every 10 ms.

## What is left

**No rule can cover a frozen majority that reaches nobody else.** Take a run in which one region of three is dark, and the others give an unflagged answer. Now freeze those two for a minute just before it.
Each of their processes reads the same clocks and messages, so it gives the same answer. The only way out is to flag every search while any region is dark, even one of a single healthy site,
and the reports would [still be old](frozen-side-gives-old-reports.md). `TestAMajorityOfRegionsThatFreezesAndReachesNoOtherStillGivesOldReports` shows it.
A region whose reply takes over 0.9 s is the same, up to that moment, as one that is dark.

**One part is a choice.** A region that was dark for 6 s before the freeze, and is back at the thaw, is not waited for. Its first message ends the fault, and it is asked every 2 s.
To wait for it would make every search in the fleet take 0.9 s for as long as any region is down.

In a fleet of one region any one reply vouches, so there the same holds of a node and the neighbours that it reaches.
