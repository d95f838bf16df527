# A close from a sidecar program's work took 14.7 s

- **Found by** an independent model-run test. The developers wrote `cases/sidecar/close-from-work-waits-out-deadline`.
- **Showed:** work that answered its sidecar's stop with `close()` passed its record on after 14.7 s, where a close gives work 5 s.
- **Cause:** work that waits for the close cannot finish. The sidecar treated the program as one that might be paused, waited out its last deadline, and only then began the 5 s.
- **Fix:** each sign of life counts the messages that the program has read. Once that covers the recalls, it believes in no lease, and the 5 s begin. The case takes 5.1 s.
  A stopping sidecar's waits in queues had the same deadline, and now end within the TTL, as the manual says.
- **A first attempt** left the 5 s to the Go library, which cuts them to half of a short `--timeout`. `cases/runtimes/short-timeout-cuts-close-short` caught that, and the sidecar now makes up the difference.
- **Cost:** work that needs over 5 s after a close no longer gets the rest of the deadline as well.
- **Tests:** `TestProtocol/close-in-work`, and the case.
