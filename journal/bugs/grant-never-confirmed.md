# A controller beyond a broken link was granted a record, and never confirmed

- **Found by** an independent model-run test (`cases/failover/grant-never-confirmed`).
- **Showed:** a waiter that attached after the link had failed was named as owner, and could not act for 45 s.
- **Cause:** it needed the voter beyond the link for its majority. That voter got no log, and so did not know the attachment.
- **Fix:** every heartbeat names the voters that its sender misses. A leader hands over to a voter that has missed fewer for 3 s, and never by choice to one that misses more. The case takes 1.7 s.
- **Cost:** while the link is down the lead is in a third region, so writes take longer. If no voter reaches all the others, one may still be left without the log.
- **Test:** `TestAControllerThatComesAfterALinkHasFailedIsConfirmed` in `internal/lab/sim`.
