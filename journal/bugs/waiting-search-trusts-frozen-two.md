# A search that was already waiting trusted a frozen majority

- **Found by** an independent model-run test (`search/waiting-search-trusts-frozen-two`).
- **Showed:** two regions of three froze for 14 s with their clocks, and the third restarted. Of 60 searches asked there, 15 that began before the thaw gave reports over 16 s old as under 5 s. They were flagged only because of the restart.
- **Cause:** a query [waits until its node is sure of the time](restarted-region-trusts-frozen-two.md), but for at most 5 s from when it was asked. So one from before the leap went on too early.
- **Fix:** when a node joins others' count of time, the wait of every waiting query starts anew.
- **Cost:** such a query can take up to 5 s longer, so its caller's deadline may end it.
- **Test:** the case, and `TestASearchThatWaitsAsAFrozenMajorityThawsGivesNoOldReports`.
