# The child of a program with many threads ran on beside its heir

- **Found by** an independent model-run test (`cases/runtimes/threaded-programs-child-outlives-lease`).
- **Showed:** a program with 8,000 idle threads ran a command under `timeout`. When `hold` was paused, that command ran for 0.4 s after the next owner's grant, in 3 runs of 3. Without `timeout` it stopped in time. With a TTL of 0.5 s, 2,000 threads were enough. 0.6.0 fails too.
- **Breaks:** a program's descendants are paused before anyone else is granted its record.
- **Cause:** `halt` in `cli/supervise/guard.go` begins 25 ms before the deadline, and stops only the program's own process group at once. It finds another only after reading the list of children of each of the parent's threads.
- **Fix:** the first pause needs no search. The guard keeps what its search of every 0.5 s has found, and the last process number that Linux had given out before it. Any other descendant has a later number.
  It checks the ancestry of each of those, so it stops no stranger. The full search follows as before.
- **The same mistake elsewhere:** the guard did not look at the clock during any other work that grows with the family. A resume could wake the program after its deadline, or outlast the timer that kills a frozen guard. The search for a SIGTERM could outlast the lease.
  All such work now checks the latest deadline, and sets that timer again, at each thread or process.
- **An idea that lost:** to begin earlier by the time of the last search. With a short TTL a large program would then never run.
- **Cost:** two system calls for each thread during a resume. On a kernel without `/proc/sys/kernel/ns_last_pid`, a group that is younger than the last search still waits for the next.
- **Tests:** those in `cli/supervise/large_linux_test.go`, and the case.
