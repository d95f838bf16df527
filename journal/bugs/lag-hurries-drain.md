# A voter's lag sent its drain to a short disk

- **Found by** the developers, while asking whether [counting lag as absence](lagging-voter-counts-as-healthy.md) causes needless replacements.
- **Showed:** in the steward's model, lag alone moved no voter: a rescue needs silence, and a repair 10 minutes of lag without a break. But a drain that was waiting for room went to a short disk once its voter lagged.
- **Cause:** a seat counted as empty whenever its voter was not able to vote at that moment.
- **Fix:** it counts as empty only once its voter is missed or away.
- **Cost:** a drained voter that dies waits 5 to 23 s for a short disk, as any other does.
- **Test:** `TestAVoterThatLagsForAWhileKeepsItsSeat` in `internal/control/steward`.
