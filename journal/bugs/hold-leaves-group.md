# A worker ran on after `hold` and its guard were killed together

- **Found by** an independent model-run test (`cases/clients/hold-leaves-group`).
- **Showed:** a worker of the program's group ran on under the next owner in 8 of 13 rounds with a plain Python program, and in all with one that closes descriptors.
- **Cause:** the kernel killed the group when the guard's end of a pipe closed, but only if a member still had the other end.
- **Fix:** the guard keeps both ends, each set to kill the group when the other closes. The program inherits nothing that it could close.
- **Cost:** none.
- **Test:** `TestWorkersStopBeforeTheNextOwner/both-killed-with-descriptors-closed` in `internal/acceptance`.
- **The test's own fault:** it closed the descriptors with two digits, and its shell ended if there were none. It passed only where the test inherited one. It now closes all above 2, and still fails on the old guard.
