# A log that nobody read froze a cell

- **Found by** an independent model-run test, after a public report about another project, etcd-io/etcd#22326 (`cases/reports/log-reader-stalls`).
- **Showed:** with every node's log in a full pipe, a killed leader's record had no grant in 40 s.
- **Cause:** log lines were written on the replica's loop. `hold` and `standby` likewise put off a release while their output was blocked.
- **Fix:** a command that runs until it is stopped (`node`, `agent`, `hold`, `standby`, `dev`) writes through a bounded queue, which drops its
  oldest lines and says how many, and it outlives a closed pipe. `watch` still waits for its reader, since its output is the data.
- **Cost:** a crash can lose the lines that were still queued. An ending command waits up to 2 s for its reader.
- **Test:** `TestNoCommandBlocksOrDiesOnItsLog/reader-stalls` in `internal/acceptance`.
