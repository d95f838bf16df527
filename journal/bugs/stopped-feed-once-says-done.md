# `feed --once` exits 0 with half a snapshot when it is stopped

- **Found by** an independent model-run test (`cases/restore/stopped-feed-once-says-done`, expected to fail).
- **Shows:** an export gets SIGTERM during its snapshot, and exits 0 with 2,000 of 5,000 records and no message. A script would keep that file as whole. 3 runs of 3.
- **Breaks:** [exit code 0](../../docs/cli.md) means done. `list` and `backup` exit 4 in the same plight.
- **Cause:** `Feed` ends without an error when its context does, and `feedCommand` in `internal/cli/feed.go` then returns nil, which is right only without `--once`.
- **Open.** Suggested fix: with `--once`, exit 4 unless a status has said that no home is behind.
