# A large job under `hold` was paused after the next owner had started

- **Found by** an independent model-run test (`cases/clients/hold-pauses-late`).
- **Showed:** a job of 16 busy and 300 waiting processes under `timeout`, on one core, ran for 0.5 to 1.3 s under the next owner.
- **Cause:** the guard listed the whole family before it stopped any process outside the program's own group, and competed with the job for the core meanwhile.
- **Fix:** it stops each process as soon as it finds it, with the group that it leads. The same job now stops 0.36 to 0.55 s before the next
  owner starts. Killing pauses first in the same way. A guard that gets no processor time at all still cannot act; only fences cover that.
- **Cost:** none.
- **Test:** the case, which fails without the fix. `TestAMemberIsVisitedBeforeAnyDeeperOneIsLookedFor` in `internal/cli/supervise` keeps the order without timing it.
