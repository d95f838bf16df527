# Drain failed for a dead cell in which the session held nothing

- **Found by** an independent model-run test (`cases/moves/drain-waits-for-dead-cell`).
- **Showed:** a session had released its only record of a cell, which then lost its majority. Its last record, in another cell, left 0.4 s into `Drain`. The call went on for 13.4 s and failed as unknown.
- **Breaks:** `Drain` returns when no records remain.
- **Cause:** `Drain` in `node/gateway/drain.go` waits for every cell to which the session is attached, and it stays attached for a minute after its last use, or while it stands by.
- **Fix:** the library names the cells in which it has no lease and awaits none. The node waits 3 s for those, in case a grant is on its way, and then repeats the order in the background.
- **Cost:** each round of such a drain takes those 3 s. A grant that the dead cell had made unheard is recalled when that is back, after `Drain` has returned.
- **Test:** the case.
