# A lease was revoked although its session had renewed after the grant

- **Found by** an independent model-run test (`cases/history/renewed-grant-withdrawn`).
- **Showed:** a raw client acquired without a request ID, renewed at once and opened its session at another node. It lost the lease.
- **Cause:** an answer gets 50 ms to leave its node, and a renewal in that time was ignored. A later one could still lose the race with the new opening.
- **Fix:** an early renewal counts once the 50 ms have passed, and `Renew` returns only when the cell has been told.
- **Cost:** that one `Renew` waits for a log entry, for at most a quarter of the TTL. Past that the lease can still be revoked, as it can be just after a renewal on `KeepAlive`, which has no answer to hold. An answer that the network loses just as a renewal passes it now counts as having arrived; a caller that must know chooses its own ID.
- **Also:** one page said to repeat an acquire whose large grant was answered `UNKNOWN`, and another never to. The second is right, since a receipt does not last. The page and the node's message now say to cancel it.
- **Test:** `TestAnUnnumberedGrantOutlivesItsOpeningOnceARenewalHasReturned` in `internal/node/gateway`, and the case.
