# A sidecar's short timeout cut a close short

- **Found by** an independent model-run test (`cases/runtimes/short-timeout-cuts-close-short`). No release had it.
- **Showed:** with `--timeout 3s`, a TTL of 10 s and 4 s of last work, Python's `close` raised `Unknown` and the last write was refused. Java had the same rule.
- **Cause:** [each call had been given the sidecar's timeout](python-call-outlasts-timeout.md), but a close first waits up to a TTL and 5 s for the work.
- **Fix:** the libraries leave a close's limit to the sidecar, as in 0.6.0. They still give up a sidecar that is silent for 14 s.
- **Cost:** a close can outlast `--timeout`.
- **Tests:** `test_a_close_outlasts_the_timeout_of_other_calls`, and Java's `aCloseHasTimeForTheLongestTtlAndTheWorkWhateverTheTimeout`.
