# Stopping `hold` as a service killed its workers without their grace

- **Found by** an independent model-run test (`cases/clients/hold-stopped-as-service`).
- **Showed:** when every process got SIGTERM, as systemd sends it, the worker got SIGKILL at once in 6 to 10 of 20 stops.
- **Cause:** the script ended before the holder's order came, and what an ended program left behind was killed at once.
- **Fix:** what a program leaves behind gets the same grace as in any other stop, so the order of the signals no longer matters.
  Letting the guard's own SIGTERM start the grace, as first proposed, would have left the same race with the guard.
- **Cost:** a leftover worker that ignores SIGTERM delays the release by 4 s.
- **Test:** `TestWorkersStopBeforeTheNextOwner/grace-after-the-program-is-stopped-first` in `internal/acceptance`.
