# A late first attempt made an applied write or handoff pass for fenced

- **Found by** an independent model-run test (`cases/history/late-attempt-denies-write`, `late-attempt-denies-handoff`).
- **Showed:** a retry applied, its answer was lost, and a third attempt was told `FENCED`. After a bundle's handoff the Go library resumed the leases, so two controllers believed in one record.
- **Cause:** the first attempt had waited in a paused node until the retry's receipt was gone. It knew of no other attempt, was fenced, and left that as the receipt for the next.
- **Fix:** a retry is never given `FENCED`, from a receipt either. It is told `UNKNOWN`, and that the lease is over. No other refusal has this flaw: while the lease lasts, its sequence shows a repeat.
- **Cost:** a retry of an attempt that really was fenced now ends as unknown too.
- **Test:** `TestARetryIsNeverGivenTheRefusalOfAFirstAttemptThatCameLate` in `internal/core/lease`, and the cases.
