# Place said that no host had room, beside 300 empty ones

- **Found by** an independent model-run test (`cases/placing/place-says-full-beside-free-hosts`).
- **Showed:** 58 of 150 jobs that were placed at once got `ErrHeld`.
- **Cause:** six rounds all drew from the same best 32, and running out of rounds counted as a full fleet.
- **Fix:** each round doubles the choice, up to 1,024, and asks for enough to get past the hosts that it has tried. Only a complete answer with no host gives `ErrHeld`.
- **Cost:** a contended job may land on a host that is not among the best 32. With no room and incomplete answers, the refusal comes after 3 to 4.5 s, not at once.
- **Test:** `TestPlacingGetsPastTheBestHostsAndSaysFullOnlyIfItKnows`.
