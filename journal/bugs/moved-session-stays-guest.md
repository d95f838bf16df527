# A session that had moved stayed a guest, and lost every lease

- **Found by** an independent model-run test (`cases/clients/moved-session-stays-guest`).
- **Showed:** half of 50 healthy sessions lost their leases, and then new ones too.
- **Cause:** a guest's opening that the client had given up was served after the real one.
- **Fix:** a node refuses a guest its events, so the client opens again. That cures old libraries too.
- **Cost:** one more opening in that race.
- **Test:** `TestAGuestsOpeningThatComesLateMakesTheClientOpenAgain` in `internal/node/gateway`.
