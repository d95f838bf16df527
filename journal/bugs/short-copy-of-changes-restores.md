# A copy of a backup's changes that was cut short is restored as if whole

- **Found by** an independent model-run test (`cases/restore/short-copy-of-changes-restores`, expected to fail).
- **Shows:** a follower was stopped in order, and the copy of its `.changes` broke off halfway. The restore exits 0 with no warning, and lacks 6 of 10 synced writes. 3 runs of 3. Only the date in its last line is earlier.
- **Breaks:** a restore "refuses any that are missing or damaged" ([backup](../../docs/backup.md#following)). A backup that is cut short in the same way is refused.
- **Cause:** `checkTorn` in `internal/control/backupfile/changes.go` takes any end without a later mark for a crash's, and the marks go with the lost part. Nothing before the cut says how long the file was, and `Merge` does not report the end that it drops.
- **Open.** Suggested fix: keep the synced length near the file's start, in two slots that are written in turn, and refuse a shorter file unless the operator accepts the loss. At the least, warn when the file does not end with a mark.
