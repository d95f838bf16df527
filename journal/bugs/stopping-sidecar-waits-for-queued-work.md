# A stopping sidecar waited for ever for work that was in a queue

- **Found by** an independent model-run test (`cases/runtimes/stopping-sidecar-waits-for-queued-work`). No release had it.
- **Showed:** work was queued for a second record when the sidecar got SIGTERM. The sidecar went on renewing, and the heir got nothing. Under 0.6.0 it had the record after 1.5 s.
- **Cause:** the sidecar had [begun to wait for the work](sidecar-stop-outruns-work.md) before closing the session, and only that close ended a wait in a queue.
- **Fix:** waiting acquires and requests end at the program's last deadline, where the close used to end them, and later ones are refused. Writes go on.
- **Cost:** none against 0.6.0. Refusing them at the signal would have failed a last step whose second record is free.
- **Test:** `TestProtocol/stop-in-queue`.
