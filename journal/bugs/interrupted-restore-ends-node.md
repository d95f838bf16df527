# Ctrl-C of a restore can end the node that it asks

- **Found by** an independent model-run test (`cases/wide/interrupted-restore-ends-node`, expected to fail).
- **Shows:** `kestrel restore` gets Ctrl-C in the last round trip of its first checks, and its node panics with a nil pointer. In a running cluster that is a voter. It first showed on loopback, where the command was killed at random moments.
- **Breaks:** "After an interruption, repeat the command to resume" ([backup](../../docs/backup.md#restore)).
- **Cause:** `checkShortage` in `internal/control/backup/backup.go` reads `response.Status` before it looks at the error of `Ping`, and a failed call has no reply.
- **By reading,** no interruption is needed: a cell that takes over 2 s to answer the ping, as in an election, does the same. `recover-cell` makes the same call as it chooses its target, when the fleet has least to spare.
- **Open.** Suggested fix: return the error first.
