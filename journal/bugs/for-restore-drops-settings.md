# `init --for-restore` dropped the edits to `node.yaml`

Found by independent model-run tests, by reading.

**Showed.** `durable_mark_dir`, `history_size` and `listen` were gone from the new files, without a word.

**Cause.** Each file was written from the defaults.

**Fix.** It starts from the site's former file. Only the cluster's ID, the version and `voters` change, and `data_dir` if `--data-root` is given.

**Cost.** Comments stay in the former file alone.

**Test.** `TestAnInitForARestoreKeepsTheEditsOfNodeFilesEvenIfItIsKilled`.
