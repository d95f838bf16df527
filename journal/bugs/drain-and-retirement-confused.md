# Cells confused a site's drain with its retirement

- **Found by** the developers, by reading.
- **Showed:** a controller of a retiring site that has opened at a neighbour [counts as the neighbour's](neighbours-retirement-benches-standby.md). But it stayed drained for good if the site had been drained first, or was drained afterwards. And nothing failed back to it.
- **Causes:** the steward compared only whether a cell had the site off duty, and not why. An operator's order overwrote the reason. `takesBack` had its own copy of the rule for whose drain counts.
- **Fix:** a cell's statistics give the reason, and only the steward, which has read the map, changes it. `takesBack` uses the common rule *(format 7)*.
- **Also:** `admin drain SITE` could exit 4, which says that nothing was done, when its second call was refused after the map had changed. It now exits 5.
- **Cost:** none.
- **Tests:** `TestARetirementFreesAwaySessionsWhetherADrainComesBeforeItOrAfter` and `TestACellHearsThatADrainedSiteIsRetiring`.
