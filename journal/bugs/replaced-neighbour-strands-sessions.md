# A session never learnt that its neighbours had changed

- **Found by** an independent model-run test (`cases/fleet/replaced-neighbour-strands-sessions`).
- **Showed:** after the only neighbour got a new address, a crash of the owner's node moved its record.
- **Cause:** neighbours were named only when a session opened.
- **Fix:** the answer to a renewal names them whenever they change.
- **Cost:** none.
- **Test:** `TestAStalledSessionsRenewalsDoNotKeepItsLeases` in `internal/node/gateway`, and `TestSilentNeighboursDoNotHoldUpOneThatWorks` in `client`.
