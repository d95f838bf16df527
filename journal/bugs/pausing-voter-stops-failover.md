# A voter that kept pausing stopped a failover

- **Found by** an independent model-run test (`cases/failover/pausing-voter-stops-failover`).
- **Showed:** a region died with two of five voters, and one of the other three was paused for 0.8 s in every 2 s. The cell saved writes, and did not replace the dead owners in time.
- **Cause:** an expiry needed that voter's report. Its clock counts a pause as 0.3 s at most, and gives back 0.7 s whenever it finds itself out of touch, so it hardly advanced.
  Time lost in that way [counts against the bound](blips-delay-failover.md) of 10 s on a silence, but a starved voter had been [exempted](mass-false-failovers.md#whose-silence-is-it), and pauses were left out.
- **Fix:** up to 2 s of every pause or lapse counts against that bound, starved or not. The case takes 10.1 and 10.8 s.
- **Cost:** a starved voter reports a session that it has not heard for about 10 s, even if it was out of touch for much of that time.
- **Tests:** `TestNoRhythmOfPausesTakesASilencePastTheBound` and `TestAStarvedCellsLapsesEndOnlyASilenceThatHasReachedTheBound` in `internal/core/liveness`.
