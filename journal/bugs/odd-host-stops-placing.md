# One host with a misspelt home stopped placements

- **Found by** an independent model-run test (`search/odd-host-stops-placing`).
- **Showed:** one host of four named an unknown home in `reserve_in`, and 8 of 24 jobs failed.
- **Cause:** its node took a home that it could not read for an empty one, and `Place` went on only after `ErrHeld`.
- **Fix:** a node adds no `NAME_left` while every read of the home has failed. `Place` checks its own arguments first, and then passes over any host whose reservation is invalid or refused.
- **Rejected on paper:** no `NAME_left` until a read succeeds. No report waits for a read, so each host's first report would make `Place` say that there is no room.
- **Cost:** where every host refuses, as with a certificate that covers no home, the error comes after all six rounds. A home that never answers still takes the caller's time.
- **Test:** the case, and the acceptance test `a-host-with-an-unknown-home-is-not-offered`.
