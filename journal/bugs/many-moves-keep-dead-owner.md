# Many moves at once keep a dead owner

- **Found by** an independent model-run test.
- **Shows:** 64 homes of a dead owner move side by side. Its records were granted 19.3 s after its death, and now 11.4 s.
- **Cause:** a session listed only its last 16 arrivals. If more came before the register looked, it assumed a new permit.
- **Fix:** the register hears of each arrival as it is applied. The list is gone.
- **Cost:** none measured.
- **Tests:** `TestManyHomesAtOnceBuyNoTime`, and `TestEachHomeThatArrivesCarriesItsOwnSilence` with 64 homes.
