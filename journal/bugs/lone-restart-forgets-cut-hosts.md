# A node that restarted out of reach forgot its cut hosts

- **Found by** an independent model-run test (`cases/search/lone-restart-forgets-cut-hosts`).
- **Showed:** 57 of 85 answers lacked five hosts with no flag.
- **Cause:** after 15 s with no word from a member, the site took it that it had had no hosts.
- **Fix:** the wait lasts until 10 s after another node of the region has first heard this run.
- **Cost:** a node that restarts alone flags its own site for as long as it is alone.
- **Test:** the case, and `TestASiteAwaitsJustThoseOfItsHostsThatAreNowhere`.
