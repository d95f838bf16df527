# Drain failed for a dead cell in which the session held nothing

**Open.**

- **Found by** an independent model-run test (`cases/moves/drain-waits-for-dead-cell`).
- **Showed:** a session had released its only record of a cell, which then lost its majority. Its last record, in another cell, left 0.4 s into `Drain`. The call went on for 13.4 s and failed as unknown.
- **Breaks:** `Drain` returns when no records remain.
- **Cause:** `Drain` in `node/gateway/drain.go` waits for every cell to which the session is attached, and it stays attached for a minute after its last use, or while it stands by.
- **Suggested fix:** for a session's own drain, do not wait for a cell in which it has no lease, place or acquire under way, and send that cell the order in the background. Such a cell may hold a grant that the session has not heard of. If that must count, say so in the call's documentation instead.
