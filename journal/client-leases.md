# What a client believes, and when

## The problem

Fences make writes safe whatever a client does. A controller also acts outside Kestrel, so it needs a
belief that ends before anyone else's begins. One process may hold 130,000 leases and get five
confirmations a second from each of dozens of cells.

## Decisions

**One deadline for each (cell, attachment), not for each lease.** A timer for each lease would be reset 650,000
times a second in such a process. A confirmation moves one time value. The one timer is not reset
either: when it fires it looks at the deadline and sets itself again. Leases are visited only when
they enter or leave doubt, and their contexts are made only when asked for. A home that is moving
takes its leases onto a deadline of their own that nothing extends, which needed no other mechanism.

**`Err` reads the clock.** After SIGCONT the controller's goroutine may run before the timer's, and
a plain context would still say "go on". So a lease's context has its own `Err`. `Done` is left to
the timer, since it would otherwise take the session's lock in every `select`.

**An acquired lease is hidden until a renewal confirms it; a pushed one is not.** `Acquire` followed
by an already cancelled context would be a trap. But an heir must write at once, and holding its
grant back for a confirmation would add up to a renewal period and a round trip to the write gap. It
gets `Granted`, then `Doubt` if need be, and may write in doubt.

**Every doubtful acquire takes one road: cancel by ID, then ask again.** That covers an unknown
outcome, an attachment that ended in the queue, and a revocation or move that overtook the answer.
Repairing each case in place would save a round trip in cases that are rare, and each repair would be a way
to believe in a dead lease.

**A recall waits for the controller.** Releasing when no write is in flight fails the write that a
controller starts just after checking its context. So the release also waits until `Work` has
returned and `Notify` has handled the event, and a `Put` whose context ends through a recall still
waits for its result. A controller that never returns keeps the lease until an operator uses force.

**A write names its predecessor only while that is unfinished.** If the cell demanded consecutive
sequences, one write given up would block the lease. When a write fails, its successor is sent again
under the same ID without the dependency; the cell never applies a lower sequence after a higher one.

**`hold -- COMMAND` pauses the program in doubt.** Killing it would turn every 2 s blip into a
restart, and asking it to stop takes longer than the 53 ms between the deadline and the TTL.

## What we got wrong

- We assumed that whoever releases a lease is its owner. After `kestrel handoff` under the bare fence,
  the old holder's session was still renewed and it believed in its lease for ever. The first
  end-to-end test found it. The cell now tells the owner, as it did for a delete.
- The node cancelled every acquire whose outcome it did not know, to be safe. But the client may
  already have had the grant as an event, and a cancel tells nobody. `TestContention` saw two
  controllers believe in one record twice in about 300 rounds of faults, and a trace of every message
  showed the grant arriving 0.2 ms before the "unknown". The fence rejected the stale write. Now only
  whoever chose a request's ID cancels it, and 360 more rounds saw nothing
  (`go test ./internal/acceptance -run Contention -contention-rounds 60`, six times). One earlier run made
  no progress for 40 s after a move, while the machine's load was over 1,000; it did not recur.
- A recall arrives as a repeat of the grant. If it crosses the release it looks like a new grant, so
  an unknown lease that comes as recalled or repeated is given back and never believed.
- A node counts events as delivered when it sends them, so a late call from an abandoned connection
  could swallow one. We saw this by reading, not in a run. Each page now names the position it follows.
- After an unknown attempt, a node's refusal speaks only of the latest attempt. The write stays unknown.

## The cost of a write

`go test ./client -run '^$' -bench PutAsync -cpu 2` sends 1 KiB writes over loopback to a node that
acknowledges at once, and counts the CPU time of both ends. These are medians (and ranges) of five
alternating runs, on a shared 32-core virtual machine with a load of about 16.

| Codec of the stream | 1,000 in flight | One in flight |
|---|---|---|
| gRPC's default | 10.7 µs (8.6-11.0) | 277 µs (212-285) |
| vtprotobuf | 9.5 µs (9.1-9.8) | 234 µs (219-253) |

We expected encoding to matter, and it hardly does: the ranges overlap. We kept the generated codec
for its tenth in bursts; removing the two `ForceCodec` options gives the other row. What costs is the
message. In a profile of single writes, system calls took 44% and the library's own code about 15%. One run
on a saturated machine took 55 µs for each single write, so most of the 234 is probably waking idle
cores. The sender therefore takes everything that has gathered, and never waits to fill a message.

## Closing a session

A node forgets a session as it begins to close it, which ends its streams, and then waits for the cells. The client took that for a
broken link and opened the session again. In the audit's seed 700 one cell had no majority, so `Close` took 13.7 s, and failback gave the
closing session three records. One had no writer for 8.7 s, until 15.4 s after the last fault.

| Option | Result, on the scripted node |
|---|---|
| Never reconnect once `Close` has begun (`920a6f6`) | It missed a reconnection that was under way, which then renewed for all of `Close`. A restart of the node made `Close` fail after 14 s, where it had taken 65 ms |
| Open it again as draining | Not built: that flag stays in the node, so the cell would still fail back |
| **Open and close one call at a time** (`de6a5af`) | Both cases pass |

While `Close` waits up to 5 s for work, the session can still be granted records that it does not use.
