# A region that restarted forgot its cut hosts

- **Found by** an independent model-run test (`cases/search/region-restart-forgets-cut-hosts`).
- **Showed:** 56 of 101 answers lacked five hosts with no flag.
- **Cause:** a site's [roll](guests-pass-for-cut-hosts.md) lived only in its region's memory.
- **Fix:** the node saves it, and goes by the file if no member reminds it. A member's word comes first, since it knows who has moved meanwhile.
- **Cost:** a small synced write in each second in which a site's hosts change. If half of them end while the whole region is down, the site is flagged until `--forget-silent`.
- **Test:** the case, and `TestTheRollAndItsChangesOutlastARunThatSavedNone`. That a member's word comes first was [a bug](old-roll-hides-cut-hosts.md).

A site that loses its disk while its whole region restarts still forgets.
