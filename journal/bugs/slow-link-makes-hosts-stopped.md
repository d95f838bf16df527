# A slow link made live hosts pass for stopped

- **Found by** an independent model-run test (`search/slow-link-makes-hosts-stopped`).
- **Showed:** a collector of 5,000 hosts gave each `Report` 1 s over a round trip of 300 ms. From 16 s on, unflagged answers lacked 1,000 of them.
- **Cause:** the library sends parts of 1,000 in turn, and the deadline always dropped the last. The node saw a connection that carried only others' reports.
- **Fix:** each part but the last says `more`, and a call that lacks its end is no evidence of a stop. Clients of 0.4.0 cannot say so, so there every call of exactly 1,000 hosts counts as such a part.
- **Cost:** a host that such a client leaves out of a whole number of thousands is lost, not stopped. So is one whose client overlaps long calls all the time.
- **Test:** `TestOnlyCallsThatArriveWholeShowThatAHostWasLeftOut` and `TestEveryPartOfAReportButTheLastSaysThatMoreFollows`.

This fix and its tests went when [the node stopped guessing](proxy-hides-cut-hosts.md) that a host has stopped. The case remains.
