# A write with `after` follows one that was refused (open)

- **Found by** an independent model-run test (`cases/history/after-follows-refused-write`).
- **Showed:** it applied although the write before it had failed its version check.
- **Cause:** a refused write uses up its sequence, which is all that `after` looks at. The Go client relies on that.
- **Fix:** only the schema's comment is corrected so far. The case still asks for what the comment used to say.
- **Cost:** none.
- **Test:** the case, which is expected to fail.
