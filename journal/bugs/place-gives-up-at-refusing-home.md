# Place never got past a home that refused

- **Found by** an independent model-run test (`cases/placing/place-gives-up-at-refusing-home`).
- **Showed:** 4 of 4 jobs were refused over a quota, while eight hosts of another home had room.
- **Cause:** every round repeated the same search for four hosts.
- **Fix:** a refused host is not tried again, and once eight of a home's have been, the search leaves that home out.
- **Cost:** a home is passed over even if its quotas concerned only those eight.
- **Test:** `TestPlacingGetsPastTheBestHostsAndSaysFullOnlyIfItKnows`.
