# A passing doubt ends a held script that has job control

- **Open,** as in 0.6.0.
- **Found by** an independent model-run test (`cases/runtimes/pause-ends-script-with-job-control`).
- **Shows:** under `set -m`, bash sees its paused foreground child as stopped, and goes on to its next line. 29 of 30 scripts did so within 15 doubts.
- **Cause,** by reading: the guard signals a parent before its children, but does not wait until it has stopped.
- **Not built:** to wait for that would let the child run on past its lease for as long as the parent gets no processor. A cgroup's freezer is unseen by parents, but `hold` may have no right to one.
- **Test:** the case, which is expected to fail.
