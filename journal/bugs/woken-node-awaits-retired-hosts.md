# A node that woke awaited hosts that had retired at their stand-in

- **Found by** an independent model-run test (`search/woken-node-awaits-retired-hosts`).
- **Showed:** ten agents left a paused node, and retired elsewhere after 10 s. When it woke, they flagged it for good.
- **Cause:** the expired reports in its sockets counted as returns, which the members' struck copies did not cover. And with the pause taken out of their silence, the hosts seemed too lately heard to remove.
- **Fix:** after a pause, an expired report that was made right after the one before is no return. A struck copy is compared with when the host last spoke.
- **Cost:** none known.
- **Test:** `TestAReportThatWaitedOutAPauseIsNoReturn`.
- **Left:** a report that is read only after the struck copy, or that has no date, still counts as a return, and flags the site.
