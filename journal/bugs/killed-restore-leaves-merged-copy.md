# A killed restore left a copy of the backup in `$TMPDIR`

Found by an independent model-run test.

**Showed.** Each restore that was killed while it applied the changes left its merged file behind.

**Cause.** The file lost its name only once it was whole.

**Fix.** It loses its name before anything is written.

**Cost.** None.

**Test.** The tests of merging in `internal/control/backupfile/changes_test.go` demand that it has none.
