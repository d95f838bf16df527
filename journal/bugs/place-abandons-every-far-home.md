# Place gave up on one healthy home after another

**Open.**

- **Found by** an independent model-run test (`cases/placing/place-abandons-every-far-home`).
- **Showed:** with regions 250 ms apart a job took 1.26 s to place. Given 1.9 s and six homes, 10 of 10 failed with an unknown outcome. With one home, or with 0.6.0, none did.
- **Breaks:** `Place` passes over only homes that refuse or do not answer.
- **Cause:** `try` in `client/place.go` cancels an attempt after a third of the time that is left, if another home has room. So each attempt has less time than the one that had too little.
