# A member that was cut from its region hid all of it

- **Found by** an independent model-run test (`cases/search/cut-member-hides-region`).
- **Showed:** 0 of 10 hosts of reachable sites in 131 of 131 answers.
- **Cause:** a member that was its own porter and reached no fellow counted as settled, so its answer was final.
- **Fix:** one that hears less than half of its sites says so. The asker tries another, and prefers others for a minute.
- **Cost:** more pulls, within the ration of retries, while most of a region is dark.
- **Test:** the case, and `TestAMemberThatIsCutFromItsRegionHidesOnlyItself`.
