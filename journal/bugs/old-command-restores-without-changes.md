# The command of 0.5.0 restores a followed backup without its changes

- **Found by** an independent model-run test (`cases/restore/old-command-restores-without-changes`, expected to fail).
- **Shows:** `kestrel restore` of 0.5.0, against new nodes, exits 0 with no warning, and 10 of 10 writes that the follower had saved are missing. 3 runs of 3. The homes then serve, so a second restore is refused.
- **Breaks:** a restore "applies the changes by itself" ([backup](../../docs/backup.md#following)), and the clients of 0.5.0 work with 0.6.0. The manual has the workstation upgraded last.
- **Cause:** only the summary's `with_changes` says that a file is half of a backup. The header is still `kestrel-backup 1`, and an older reader skips a field that it does not know. The node never learns of it either.
- **Open.** Suggested fix: give a followed backup a header that older readers refuse, such as `kestrel-backup 2`, and go on reading both. A way back then needs a command that writes the merged file.
