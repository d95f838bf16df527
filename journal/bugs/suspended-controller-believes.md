# A suspended controller went on believing

**Problem.** Go's monotonic clock, Python's `time.monotonic` and the guard's `CLOCK_MONOTONIC` all stand still while a machine is suspended. On waking, a controller believed for what was left of its TTL,
up to 10 s, though another had owned the record for hours. Its writes to Kestrel were fenced, but nothing else that it did. The promises listed this as an exception.

`fleet/suspended-controller-believes` makes `CLOCK_BOOTTIME` leap under a running `hold`, which is the trace that a suspend leaves. On 0.5.0 the program ran on, with no doubt, for the whole 2 s that it watches.
Now the program's last step is within 10 ms, and the doubt comes after 0.18 s (one run each). No real machine was suspended, and macOS was only compiled.

| Clock for a lease | One reading | Verdict |
|---|---|---|
| `time.Now` | 64 ns | Misses a suspend |
| `CLOCK_BOOTTIME` at each reading | 305 ns | Go reaches it only by a system call. It also ignores the fake clock that the client's tests run on |
| The later of the date and the monotonic clock | Not built | A date that is set forward would put every lease in doubt, and one that is set back would hide a suspend |
| **Go's clock, plus `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC`** | 71 ns | Chosen, as `clock.Instant` |

The difference is read again only when the date, which `time.Now` reads anyway, has moved against the monotonic clock, or after 5 ms. So the date is a hint, and no promise rests on it.
`Lease.Err` went from 83–95 ns to 101–109 ns (`BenchmarkLeaseErr`, three runs each, on a busy machine). Python reads `CLOCK_BOOTTIME` itself, and now ages search reports by it too.

**Timers stand still as well.** A lifeline's timer now waits at most 250 ms, and each confirmation puts it off, so in a healthy session it never fires. The guard looks every 20 ms.
A timer on `CLOCK_BOOTTIME` would be exact, but needs a descriptor for each lifeline and has no counterpart in Go on macOS.

**What is left.** A virtual machine that is frozen with all its clocks leaves no trace inside. The promises keep that exception.
