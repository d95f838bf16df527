# A stalled session's echo evicted an owner whose small writes passed

- **Found by** an independent model-run test (`cases/failover/echo-evicts-small-writer`), in the fix for [short deadlines](short-deadlines-hide-stalled-owner.md).
- **Showed:** on a link that drops large packets, a Go owner gave up one write of 4 KB. It was evicted 7 to 10 s later, though its other writes were small.
- **Cause:** the echo that could end the stall went on the next node's connection, and every later write waited behind it.
- **Fix:** that echo has a connection of its own.
- **Cost:** a new connection every 2.4 s, for up to 14 s, while a stalled session has no request in flight.
- **Tests:** the case, and `TestAStalledSessionsEchoHoldsUpNoSmallWrite` in `client`, which failed without the fix.
