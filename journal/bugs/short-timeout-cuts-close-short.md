# A short timeout made a close hang up on its own work

**Open.**

- **Found by** an independent model-run test (`cases/runtimes/short-timeout-cuts-close-short`).
- **Showed:** with a sidecar's `--timeout 2s` and a TTL of 10 s, Python's `close` raised `Unknown`. The work's last write, 4 s after its recall, was refused, and the heir waited 9.4 s. With 0.6.0's library that write is saved.
- **Breaks:** a close gives the work 5 s.
- **Cause:** `Call.patience` gives a close the usual time, and the library then hangs up. The sidecar's close first waits for up to a TTL, outside its timeout. Java's `Request.patienceMillis` has the same rule.
- **Suggested fix:** add the longest TTL to the patience of a close.
