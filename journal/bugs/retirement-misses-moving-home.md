# A site was retired while its controller held a record of a moving home

- **Found by** an independent model-run test (`cases/restore/retirement-misses-moving-home`).
- **Showed:** `retire-site` said that the controllers held 0 records and exited 0, while one held a record whose home was frozen for a move.
- **Cause:** the steward had a count of its own, of what attached sessions hold. It left out parked claims, and homes that moved between the answers of two cells.
- **Fix:** retirements and waiting drains share one count, `route.CountHeld`, which has both.
- **Cost:** a retirement waits for cells whose nodes lack that query to be upgraded.
- **Test:** `TestASiteHoldsTheRecordsOfAHomeThatIsMoving` in `internal/control/steward`, and the case.
