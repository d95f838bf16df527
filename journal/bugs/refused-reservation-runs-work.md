# Work ran for reservations that were refused

- **Found by** an independent model-run test (`cases/sidecar/refused-reservation-runs-work`).
- **Showed:** `Work` ran with a held lease for 10 of 10 refused reservations, in Go and behind the sidecar.
- **Cause:** `Reserve` created its record like any other, which tells the controller, and only then checked that it fit.
- **Fix:** the lease is withheld: it has no event, no `Work` and no place in `Leases` until the check has passed. One that has ended by then fails the call.
- **Cost:** `Work` starts one read later.
- **Test:** `TestTheControllerLearnsOfAReservationOnlyIfItFits`.
