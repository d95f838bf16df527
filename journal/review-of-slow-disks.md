# A review of the brake on disks, and of one retry

A model-made review of two changes to fault tests, by a model that wrote neither. Both are accepted, the first with two added checks.

## Slow disks by seccomp, not by `strace`

Seven cases in `cases/failover` slowed their voters' syncs with `strace -p`. They now use `lib/brake.c`. No case's limit, timing or workload changes.

**The old injector was wrong.** The cases state slow syncs, but it stopped a node at every system call, for a time that depends on the host.
With a delay of 1.5 s, on four cores of a crowded machine:

| Call | `strace` | The brake |
|---|---|---|
| `pwrite64`, `fsync` and `fdatasync`, in four threads at once | 1.51 to 1.54 s | 1.50 to 1.52 s |
| `getppid`, mean of 500 | 3,446 µs | 0.4 µs |
| `pwrite64` before the fault, median | 1 µs | 71 µs |

A signal did not change a delay. A program that was started again under a set brake took 1.51 s, but no case restarts a slowed node.

**Each case still fails on its bug.** These are all the runs with the brake on commits that have the bug. They used the cases of `333fa10a`.

| Case | Commit | Result |
|---|---|---|
| `one-slow-disk-delays-failover` | `638d11a6` | 28.0 s |
| `two-slow-disks-excuse-slow-owner` | `638d11a6` | Over 45 s |
| `slow-election-evicts-writers` | `25b4a540` | Four owners evicted |
| `slow-disks-keep-cut-owner` | `6bf4de6c` | 21.2 s |
| `slow-disks-keep-late-owner` | `6bf4de6c` | Over 45 s |
| `slow-disks-evict-long-ttls` | `6bf4de6c` | Nine owners evicted in one run of two. With `strace` it was three of four when it was found |
| `slow-disks-delay-long-ttls` | `333fa10a` | 16.9 s, against 16.6 s with `strace` then. It passed on `6bf4de6c`, before the change that led to this case |

The first two pass on `25b4a540`, which has their fix, and the injectors agree there: 14.4 s with `strace` and 14.4 and 14.9 s with the brake, and 7.2 s against 7.2 and 7.5 s.

**One check had become weaker.** Three cases take a living injector as proof that the disks were slow. `strace` ended if it could not attach, or with its node. The brake's injector did neither.
The review added both: `slow_disk` refuses a node without a brake, and the injector ends with its node.

What else differs:

- The delay comes before the call, and not after it. A killed node so loses the write under way, which is no kinder.
- Every node of a case that imports `slow.py` runs under the filter, and pays those 71 µs (0.45 ms on average) for each such call.
- The filter needs Linux 5.19.
- These cases no longer starve their voters by accident. That they passed says nothing about slow disks on a starved node.

`slow-disks-keep-late-owner` stays a rare known issue. It passed twice with the brake (4.1 and 11.8 s), which says little of a fault in one run of ten, and [its cause](bugs/slow-disks-keep-late-owner.md#what-is-left) is not fixed.

## A move that misses its window

`clients/python-keeps-lost-lease` needs its move to end 0.9 to 5 s into a cut. Otherwise its scenario has not taken place, and the case ends before it has looked at the lease.
`cases/missed-faults.txt` now has that reason, so the case is tried twice more, as in 0.7.0. Three misses still fail the run. A move that fails, and a lease that is not lost, are not tried again.
