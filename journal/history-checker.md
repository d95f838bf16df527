# Checking millions of operations without a search

## The problem

A reference drill records about 3 million operations, and a fleet drill tens of millions. A hot
record has thousands of them, and a region that is cut off leaves over a thousand writes to one
record pipelined with unknown outcomes. A general linearizability checker searches over orders, and
each unknown write stays concurrent with all that follows it. A timeout is not a pass.

## What was chosen

The promises leave nothing to search for. Fences order leases, and a lease's writes apply in the
order in which they were made, so a record's changes have exactly one legal order. Every write stores
random bytes, so a hash names the write that a grant or read saw. The checker sorts each record's
operations into that order and makes linear passes: each observer must have seen the last applied
change before its place, and nothing may have ended before something earlier in the order began.

`BenchmarkCheck` checks 5.1 million operations a second on 4 threads. Records are independent, so the
check splits over machines, and summaries add up.

## Porcupine as the checker's checker

`TestFindsWhatAnExhaustiveSearchFinds` plants eleven bugs in a toy store and gives 3,300 short
histories to both Porcupine and the sorting checker. Whatever Porcupine rejects must be rejected.

It found a hole on its first run. An empty read cannot name the delete that it saw, and the first
version held such a read only against *acknowledged* writes. It missed a read that found nothing after
another read had already seen a write that was still in flight. Each change now keeps its first
proof, acknowledgement or sighting, and an empty read takes the earliest place that fits.

The reverse does not hold, on purpose. The sorting checker is stricter: it knows the order of
pipelined writes, and that versions rise by one, which is how it sees a retry applied twice.

## Belief is sampled, not taken from events

"No two controllers both believe that they hold a record" looks like a check on the intervals between
`granted` and `doubt` events. But a frozen process gets its doubt event when it wakes, long after the
heir's grant, although it could not have acted in between. So the load reads the clock and then asks
`Lease.Err()` before each write, and at a doubt it records the library's own deadline. A violation is a
"held" answer later than the delivery of a higher fence.

## Controllers are frozen, never killed

Killing a load process loses its writes in flight, and a later sighting of one would be a value that
nobody wrote. Logging each write before it is sent would double the history. To the cluster a frozen
controller is as dead as a killed one, and it makes the harder test: it wakes with old fences and
writes still queued.

## Bugs planted in the real thing

A toy store shows that the checker works, not that the load records what it must. So three one-line bugs
were built into the binary with `go build -overlay`, and each failed a drill of the default size:

| Bug | Drill | Found |
|---|---|---|
| The cell does not compare fences | `region-dark` | 1,156 writes under old fences, and all 9 made-up fences accepted |
| The cell acknowledges one version in 50 without storing it | `region-dark` | 320 saved writes missing |
| The library's deadline is one and a half TTLs | `region-cut` | Two believers for each of the 1,000 records |

## What the first drills found

- **In the system.** `empty-disks` darkens a second region as soon as the first is ready again, and a cell
  stalled. A node had passed `/readyz` in the middle of a joint change, whose outgoing half still counted
  the lost disk. A replica now reports itself standing only once its change is complete.
- **In the checker.** `region-deaf` reported three records that never moved. Their owner could send but not
  hear, so its deletes had applied with no answer and there was nothing left to move. Such a record is now
  excused, but only if the next grant shows that its value is gone.
- **In the drill.** `drain` reported a record without an owner. The draining controller had created it in the
  last moment of traffic, and it was read back in the 190 ms between its release and the heir's grant. The
  rule stayed as it was; the drill now reads back only once no lease has changed for a second.
- **In the measurement.** The calm's p99 was 5.8 s: it counted the dark region's writes that the fault
  caught in flight, and that were acknowledged when the region returned. Writes due in the calm's last half
  second are now left out of its latency. The rate counts acknowledgements instead, so a backlog still shows.
