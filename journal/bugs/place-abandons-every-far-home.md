# Place gave up on one healthy home after another

- **Found by** an independent model-run test (`cases/placing/place-abandons-every-far-home`).
- **Showed:** with regions 250 ms apart a job took 1.26 s to place. Given 1.9 s and six homes, 10 of 10 failed with an unknown outcome. With one home, or with 0.6.0, none did.
- **Breaks:** `Place` passes over only homes that refuse or do not answer.
- **Cause:** `try` in `client/place.go` cancels an attempt after a third of the time that is left, if another home has room. So each attempt has less time than the one that had too little.
- **Fix:** an attempt gives way after 4.7 s, whatever the call's time, and each that does so doubles that.
- **Cost:** a call with under 4.7 s gets past no dead home, as in 0.6.0.
- **Test:** `TestPlacingGetsPastTheBestHostsAndSaysFullOnlyIfItKnows`, in which every home is slow.
