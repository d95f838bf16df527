# Nodes died when their log's reader exited

- **Found by** an independent model-run test, after a public report about another project, nsqio/nsq#1244 (`cases/reports/log-reader-exits`).
- **Showed:** the reader exited and one site was killed; the five other nodes died of SIGPIPE at their next line.
- **Cause:** Go ends a program that writes to a broken standard output or error, unless it catches the signal.
- **Fix:** that of [a stalled reader](log-reader-stalls.md).
- **Cost:** none.
- **Test:** `TestNoCommandBlocksOrDiesOnItsLog/reader-exits` in `internal/acceptance`.
