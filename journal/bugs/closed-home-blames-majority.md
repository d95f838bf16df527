# A read of a closed home now and then blamed the cell's majority

- **Found by** the developers, as one failure of `TestCellWithNoSurvivorIsRefilledFromBackup` on busy cores.
- **Showed:** the read was refused with "has no reachable majority", while the cell served and the home was only closed.
- **Cause**, by reading the code: a read asks again until its deadline. If that fell within a try, and not between two, the earlier answers were forgotten.
- **Fix:** the error also gives the cell's last answer.
- **Cost:** none.
- **Test:** `TestATryThatTimesOutStillSaysThatTheHomeWasClosed`.
