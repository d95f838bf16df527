# The child of a program with many threads ran on beside its heir

**Open.**

- **Found by** an independent model-run test (`cases/runtimes/threaded-programs-child-outlives-lease`).
- **Showed:** a program with 8,000 idle threads ran a command under `timeout`. When `hold` was paused, that command ran for 0.4 s after the next owner's grant, in 3 runs of 3. Without `timeout` it stopped in time. With a TTL of 0.5 s, 2,000 threads were enough. 0.6.0 fails too.
- **Breaks:** a program's descendants are paused before anyone else is granted its record.
- **Cause:** `halt` in `cli/supervise/guard.go` begins 25 ms before the deadline, and stops only the program's own process group at once. It finds another only after reading the list of children of each of the parent's threads.
- **Test:** the case.
