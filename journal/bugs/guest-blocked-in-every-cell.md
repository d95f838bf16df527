# One dead cell cost a guest its leases in all

- **Found by** `moves/dead-cell-and-hung-node-evict`, in a run of all cases. CI draws only some.
- **Showed:** four owners lost their records in a healthy cell 3.2 s after their node hung.

A guest counted as blocked everywhere if its blocked cells had all its leases. But a guest's node is not told where it holds leases, so that was true of any blocked cell.
It now takes all the cells to which the session is attached.
