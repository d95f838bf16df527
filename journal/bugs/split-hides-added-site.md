# One side of a split lacked a site that was added on the other, with no flag

- **Found by** the developers (`cases/search/split-hides-added-site`).
- **Showed:** a region's quorum had its majority beyond a split, and added a site there. On the side that had the region's older sites, answers for the region lacked the new hosts and were not flagged.
- **Cause:** nothing told search that its list of sites might be old.
- **Fix:** the first site of each region reads the region's map from its quorum every second. After 5 s without an answer its batches say so, and members flag the region. If that site is silent, the region is flagged already.
  No query waits for the quorum. One for named sites is not flagged, nor is one that has met its limit with no order.
- **Cost:** one small read a second for each region. While a region's quorum has no majority, answers for all of that region are flagged.
- **Left:** the flag takes up to 8 s from the start of the split. It needs the region's first site, its porters and its members to be upgraded.
- **Tests:** the case, and `TestASideOfASplitFlagsARegionThatMayHaveGainedASiteOnTheOther`.
