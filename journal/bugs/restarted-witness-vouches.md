# Nodes that had restarted vouched for a frozen region's time

- **Found by** an independent model-run test (`search/restarted-witness-vouches`).
- **Showed:** a region froze for 14 s while the other two restarted. For 4 s after the thaw, unflagged answers gave its reports as under 1 s old.
- **Cause:** a node's time starts at zero and leaps to the highest reading. That was the frozen region's, and the nodes that had adopted it still counted as witnesses.
- **Fix:** each count of time is named after the run that began it. A node that leaps to another count is unsure for 5 s, and says so in its replies. A query waits until a majority of the regions are sure, by when all earlier reports have expired. After a leap the node asks again, since an earlier reply may be from one that had yet to leap.
- **Cost:** a search waits up to 5 s if half of the regions, counting the node's own, are represented by nodes that have just restarted. In a fleet of two regions one restart is enough. Every message has 6 bytes more.
- **Test:** the case, and `TestWitnessesThatRestartedDuringAFreezeCannotVouchForTheTimeThatTheyTookFromIt`.

**What was left** was an uptime that matches the frozen clock. That has [its own entry](uptime-matches-frozen-clock.md).

A first version made a node unsure after any leap. Two regions that thawed then waited 5 s for nothing, and `search/frozen-witness-vouches` got no answer in time.
Starting the time from the date was rejected: one node with a date far ahead would take the fleet there, and every later restart would be behind again.
