# Other hosts passed for those that a restarted site lacked

- **Found by** an independent model-run test (`cases/search/guests-pass-for-cut-hosts`).
- **Showed:** 49 of 59 answers lacked five cut hosts with no flag, after three guests had used the site for a moment.
- **Cause:** members remembered only how many hosts a site had, so any host counted as one that came back, and none could be followed to another site.
- **Fix:** a site's roll names its hosts, by hashes of their IDs, as heard or missing. A restarted site waits for those very hosts, and sends a roll again 3 s after it was reminded.
  Members strike from a kept roll the hosts that join another site, and tell a site which of its missing hosts others hear.
- **Cost:** 8 bytes a host a second to the porter and to the members of one group, which keep them outside the budget for batches.
- **Test:** the case, and `TestASiteAwaitsJustThoseOfItsHostsThatAreNowhere`.

Members see only their own shard. A site [asks the others](moved-hosts-flag-old-site.md) about hosts that move further.
