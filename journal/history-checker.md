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
