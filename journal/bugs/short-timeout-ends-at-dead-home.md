# A placement with a short timeout got past no dead home

- **Found by** an independent model-run test (`cases/placing/short-timeout-ends-at-dead-home`).
- **Showed:** just after a cell lost its majority, `kestrel reserve --timeout 4s` failed 5 or 6 of 16 jobs, though another home had room. With the default timeout it placed all.
- **Breaks:** `Place` passes over homes that do not answer, within one timeout.
- **Cause:** `placePatience` in `client/place.go` is 4.7 s whatever the call's time, as the cost of [an earlier fix](place-abandons-every-far-home.md). The build before that placed all.
- **Fix:** a slow attempt is no longer given up. After a third of the call's time, or 4.7 s, other homes are tried beside it. The first reservation that fits is disclosed, and the others are given back. So the patience can be short, and need not double.
- **Cost:** a slow placement can hold room in several homes until one of them answers.
- **Tests:** `TestPlacingWithLittleTimeTriesOtherHomesBesideASilentOne`, `TestOnlyOneAttemptOfAPlacementIsDisclosed`, and the case.
