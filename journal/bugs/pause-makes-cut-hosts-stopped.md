# A pause of the node made cut-off hosts pass for stopped

- **Found by** an independent model-run test (`cases/search/pause-makes-cut-hosts-stopped`).
- **Showed:** after a pause of 22 s, 48 of 91 answers lacked five hosts that were cut off, with no flag.
- **Cause:** a pause is taken out of each host's silence, so a connection that the host gave up after 15 s seemed to have ended at once.
- **Fix:** that test goes by the date of the host's last report.
- **Cost:** hosts that do stop during a long pause of their node flag it as cut ones do.
- **Test:** `TestAConnectionThatEndedDuringAPauseOfTheNodeShowsNoStop` in `internal/core/search/gossip`.

This fix and its tests went when [the node stopped guessing](proxy-hides-cut-hosts.md) that a host has stopped. The case remains.
