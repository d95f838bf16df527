# A dead witness kept its region from showing as dark

- **Found by** `TestALostRegionIsRepairedAndRetired`.
- **Showed:** just after both sites of a region were killed, status called one of them up.
- **Cause:** a site counted as up if any leader had yet to miss it, and a leader misses its witness later than its other voters.
- **Fix:** a witness counts as up only by its own answer, or by another group's word.
- **Cost:** in a large fleet, a site that is only a witness shows as not asked.
