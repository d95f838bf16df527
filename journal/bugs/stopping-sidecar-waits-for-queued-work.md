# A stopping sidecar and queued work waited for each other

**Open.**

- **Found by** an independent model-run test (`cases/runtimes/stopping-sidecar-waits-for-queued-work`).
- **Showed:** a lease's work was queueing for a second record when the sidecar got SIGTERM. 30 s later the sidecar still renewed the lease, nobody acted on it, and the heir had no grant. Under 0.6.0 the heir had it in 1.6 s.
- **Breaks:** a sidecar that gets SIGTERM passes its programs' records on.
- **Cause:** `awaitWork` in `sidecar/session.go` waits for the work without a limit. Only the close that follows it ends the queued acquires.
- **Suggested fix:** end the calls that wait in a queue when the stop begins, and refuse new ones.
