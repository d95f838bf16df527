# An agent never reported beside a probe with nothing to tell

**Open.**

- **Found by** an independent model-run test (`cases/placing/renamed-values-never-settle`).
- **Showed:** a probe renamed an empty file, or one with only a comment, into place every 2 s. The host was not found in 25 s. 0.6.0 fails too.
- **Breaks:** a renamed file with no values counts within 5 s.
- **Cause:** `meansNoValues` in `cli/values.go` wants one file to be 5 s old if it is empty, or if none has been accepted yet.
