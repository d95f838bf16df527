# An alias that contains itself made the agent recurse without end

- **Found by** an independent model-run test (`cases/clients/values-alias-kills-agent`).
- **Showed:** with `rack: &a [*a]` in its values, the agent grew past 1 GiB.
- **Cause:** our [check of numbers](topology-numbers-misread.md) followed aliases into parts that the decoder had left alone, and so had not checked for cycles.
- **Fix:** it leaves those parts alone too.
- **Cost:** none.
- **Test:** `TestAValuesFileThatSaysNothingSoundIsAnError` in `internal/cli`.
