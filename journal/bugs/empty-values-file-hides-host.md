# A values file with only a comment hid its host

- **Found by** an independent model-run test (`cases/runtimes/empty-values-file-hides-host`).
- **Showed:** the host left search when its file's last entry was commented out. An agent that started on such a file exited.
- **Cause:** a file with no values was always an error, since [it may be being written](rewritten-values-match-search.md).
- **Fix:** it counts at once if it was renamed into place with a comment, and otherwise once it has been unchanged for 5 s. One that had values and was cut to no bytes in place never counts. A starting agent waits.
- **Cost:** a probe that writes in place, prints a comment and then stalls for 5 s is taken to have no values.
- **Test:** `TestAFileWithNoValuesCountsUnlessItMayBeBeingWritten`.
- **Rejected on paper:** taking every empty file for no values, which would bring that wrong answer back.
