# A leader counted as starved long after it had recovered

- **Found by** an independent model-run test (`cases/failover/stutter-delays-later-failover`). 0.4.0 did not have it.
- **Showed:** eight short pauses of a leader, and then a fault of its region's links, took a failover to 17 and 24 s.
- **Cause:** a voter was starved for as long as it had debt, which fades over 14 s. A starved leader is [waited for](overload-outlasts-its-cause.md), and not blamed for a stall.
- **Fix:** it is starved only while it also woke late in the last 2 s. The case then took 10.0 and 11.8 s.
- **Later,** the waits for a leader that goes on stuttering [were bounded](stuttering-leader.md).
- **Test:** `TestStarvationEndsSoonAfterItsCause` in `internal/core/liveness`.
