# A second restore from one file restored nothing

Found by an independent model-run test, `cases/restore/second-restore-restores-nothing`.

**Showed.** A home was emptied and restored from the file that the cluster came from, under the next generation. The command said "restored 3 records", and the home stayed empty.

**Cause.** A home keeps its backup's name for ever, and that alone was taken for a resumed restore.

**Fix.** The name that a cell is given is a hash of the backup and the attempt's floor of fences, so no log entry changes its meaning. A restore that 0.4.0 began is still resumed. A repeat under the same generation names the homes that it left as they are.

**Cost.** None.

**Test.** `TestTheSameFileFillsAHomeAgainInAnotherGeneration`.
