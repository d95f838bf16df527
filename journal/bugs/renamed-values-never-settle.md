# An agent never reported beside a probe with nothing to tell

- **Found by** an independent model-run test (`cases/placing/renamed-values-never-settle`).
- **Showed:** a probe renamed an empty file, or one with only a comment, into place every 2 s. The host was not found in 25 s. 0.6.0 fails too.
- **Breaks:** a renamed file with no values counts within 5 s.
- **Cause:** `meansNoValues` in `cli/values.go` wants one file to be 5 s old if it is empty, or if none has been accepted yet.
- **Fix:** the agent keeps a file with no values open until its next read. If it has been replaced and is still unchanged, its probe had no values, and its successor counts at once.
- **Cost:** one open file.
- **Test:** `TestAFileWithNoValuesCountsOnceAnotherSuchHasReplacedIt`.
- **Rejected on paper:** counting 5 s of reads that find no values. A slow probe that writes in place in a loop looks the same.
