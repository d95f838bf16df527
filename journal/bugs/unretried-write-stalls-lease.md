# One write that was not retried stalled a lease's later writes

**Open.**

- **Found by** the developers, when `make audit-0.4.0` broke `keeps-serving` once.
- **Showed:** an owner with the Go library of 0.4.0 saved nothing in three records for over 15 s, and kept them, while its other records were written. A batch had met a version mismatch, and the next ended as unknown after 25 ms.
  Each later write was refused with "the write that must come first has not applied", or ran out of time.
- **Cause,** by the history and the code: for that library, a write behind a refused one is answered as unknown and leaves its sequence to a retry. This one's caller had no time left for a retry. The next write waits 3 s for that sequence.
  The library does not mark last attempts, so the node bridges no gap, and every write that was made meanwhile waits in its turn.
- **The library of 0.3.0 too,** it seems. One independent model-run `make audit-0.3.0` broke `keeps-serving` twice, on busy cores, and once before the cell's upgrade. Each stall follows a write that ended as unknown on a short deadline,
  while the owner saved other records. Writes behind it took 3 to 14 s, or ran out of time. That fits the cause, but it was not traced in the node.
- **Not affected,** by reading: the Go library from 0.5.0 on, whose writes are independent, and mark their last attempts.
- **Suggested fix:** once a write has failed at its node, refuse at once those that wait behind it, so that the backlog ends.
- **Test:** `TestWritesBehindOneThatIsNotRetriedAreStillRefusedInTurn`.
