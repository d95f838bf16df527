# An acquire succeeded without its record's value

- **Found by** an independent model-run test.
- **Showed:** while a session's connections had certificates with different prefixes, 10 of 10 Python requests, and 4 of 30 Go acquires, got an empty value at version 0. The owner then wrote over the saved one.
- **Cause:** the acquire was authorised by its own certificate, and its answer was blanked by whichever had last named the session.
- **Fix:** the answer to an acquire is never blanked. A blanked grant in the stream names no request and comes recalled, so no client takes it up.
- **Cost:** none.
- **Test:** `TestAnAcquireGetsItsValueWhileAnotherConnectionHasFewerPrefixes` in `internal/node/gateway`.
