# A short timeout cut a close's 5 s short under the default TTL

- **Found by** an independent model-run test (`cases/runtimes/short-timeout-cuts-default-close-short`).
- **Showed:** with the sidecar's `--timeout 2s`, the heir had the record after 2.5 s, while the recalled work still ran. Its last write was fenced.
- **Cause:** [the first fix](short-timeout-cuts-close-short.md) made up for the library's shorter grace only until the program's last deadline, which is one TTL after the recall. Its case had a long TTL.
- **Fix:** that wait lasts for as long as the work is unfinished, whatever the deadline.
- **Cost:** none.
- **Test:** the case.
