# The agent reported a quoted number as a number

- **Found by** an independent model-run test (`cases/user/values-file-ignores-quotes`).
- **Showed:** `version: "1.10"` in `--values` was reported as 1.1, so searches for it were wrong.
- **Cause:** the file was decoded to strings, and their kinds were then guessed.
- **Fix:** a quoted value is a label.
- **Cost:** a file that quotes its numbers now gives labels.
- **Test:** `TestQuotesInAValuesFileMakeLabels` in `internal/cli`.
