# One slow host aged all the others of its call

- **Found by** an independent model-run test (`cases/clients/slow-host-ages-its-call`).
- **Showed:** 30 of 30 answers lacked nine fresh hosts that were reported with one of 4.5 s ago.
- **Cause:** that of [accepted-report-dropped](accepted-report-dropped.md).
- **Fix:** the same.
- **Cost:** the same.
- **Test:** the case, and `TestASlowHostDoesNotAgeTheOthersOfItsCall`.
