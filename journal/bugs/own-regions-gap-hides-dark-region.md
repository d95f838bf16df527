# A gap in a sponsor's own region hides a dark one

- **Found by** the developers, when other changes shifted the random numbers of `TestNodesThatStallBuyADarkRegionNoTime`.
- **Shows:** while nodes stall now and then, a dark region's failover took about 6 s in 2 of 200 simulations, where most take 2.2 s. The code of 0.6.0 did so as often, on seeds that the test does not run.
- **Cause:** a sponsor takes a region for gone if it hears two others throughout the silence. It may hear only one node of its own region, and if that stalled, the dark one kept all its patience.
- **Fix:** its own region need only be heard again. Another must still be heard throughout, which is what shows that the backbone works.
- **Left:** 3 of the 200 take 3.0 to 3.7 s.
- **Test:** `TestAGapInItsOwnRegionHidesNoDarkOneFromASponsor`.
