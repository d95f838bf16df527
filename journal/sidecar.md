# Controllers in other languages: a sidecar

## The problem

Only a Go controller could fail over. Python's session inherited nothing, had no batch or handoff, and lost its lease when its one node was away for 3 s.
Java had no library. Cursors, bundles, retries and changes of node take over 6,000 lines of Go, and many of this journal's bugs were fixed once there and again in Python.

## Options

| Option | Verdict |
|---|---|
| A whole client in each language | Not built. Each fix would be made three times |
| The logic in the node, behind a simple stream | Not built. The hard part is surviving that node's loss, so it would return to the libraries |
| The Go library as a shared object | Not built. Its threads would renew through a pause of the JVM, and it does not survive a fork |
| A sidecar with gRPC | Not built. It costs Python a native dependency, and Java a dozen |
| **A sidecar with lines of JSON** | Chosen. The guess that JSON would be too slow was wrong: see the figures |

## Decisions

**The deadline is in the program's clock.** The program sends a reading; the sidecar adds the time from that reading's arrival to the lease's deadline. Delay can only
shorten it, and the two need not share a clock's origin. The sidecar can also push a deadline with a grant, so an heir starts without a round trip.

**One deadline, though cells have their own.** It is the first of them. A cell that stops would then put every lease in doubt, so its leases are called doubted 50 ms early and the deadline
is raised. If all cells stop together, none is early.

**A sign of life is that the program has read more.** A bare ping would let a program whose reader is stuck keep records in which it no longer believes.
The renewal simply waits for the sign (`Controller.Pulse`), so the cluster sees just what it sees of a paused Go process, and needs no new rule.

**The library lets go first.** In Go a release ends the belief under the lock that sends it. Over a socket, another controller can own the record before the
answer is read. So the library stops believing before it sends, in the whole bundle for a handoff, and the sidecar tells each lease's fate before the answer.

**Only the program's word, its death or its deadline gives a record away.** `Close` waits 5 s for work, which a paused program with a TTL of 10 s outlasts. A closed socket
may be a proxy's. Death is a readable pidfd of the socket's peer, which must be the process that the program named.

**A recall does not block `Notify`.** That would hold up other leases' grants behind the slowest work. `Lease.Linger` keeps the one lease.

With each of the pulse, the wait after a closed socket, the wait before a close and `Linger` taken out in turn, its test failed. The protocol has no Spin model.

## What went wrong

- **A pause of the sidecar for 1 s put all leases in doubt, 6 times of 6.** On waking it read pings that were 1 s old, and each replaced a better reading. It now keeps the tightest. None of 6 such pauses then caused a doubt.
- **20,000 idle leases cost 17.6% of a core,** against 1.1% for one, since each was asked for its deadline ten times a second. `Session.Deadline` asks the cells instead: 0.9% for either.
- **Search was given 0.5 s to reach the program,** on the guess that an answer's flags hold for another second. They rest on reports of up to 3 + 1.7 s, which leaves 0.3 s. The constant is now derived from those.
- **The audit failed `one-believer`** for a killed *Go* actor, whose recorded deadline outlasted its lease now that a crash is proved. The rule now ends a deadline at the kill. Its sampled beliefs are judged as before.

## Figures

`go run ./bench/languages`, with three nodes, the sidecars and the programs on the same two cores of a busy machine. The rate is one lease with 2,048 writes of 128 bytes in flight.
A gap runs from the owner's fault until a watch sees the heir's first write.

| | Go | Python | Java |
|---|---|---|---|
| Writes a second, one run | 86,000 | 21,000 | 53,000 |
| Gap after a kill, median of three | 0.012 s | 0.017 s | 0.082 s |
| Gap after a pause, median of three | 6.82 s | 6.59 s | 6.68 s |

The last row compares nothing. The owners were 3 to 4 s old, and a session's first permit then lasted its whole 10 s.

## Checked again, after liveness had changed

A model that had written none of this checked it, on three cores of a busy machine. [Another page](figures-of-0.6.0.md#python-and-java) has the figures.

| Check | Result |
|---|---|
| `make audit-sidecars`, once | Every promise held in 610,000 entries, with 153 grants pushed to Java and 139 to Python |
| `make audit-languages`: a dark region, a killed sidecar and a JVM paused for 10 s | Held, before and after the changes below |
| Write gaps within 0.1 s of Go's in a dark region | **Java missed,** and is mended |
| Writes a second | **Java missed twice** in 20 runs on disk |
| Gap after a pause, median of three, beside an audit | Go 1.57 s, Python 1.75 s, Java 1.64 s. These runs are not paired, and a fault falls anywhere in a renewal's 0.2 s |
| `leader.Run` on a cut | 2.39 s, as before |
| Installing outside the checkout | pip from a git URL and from a wheel; Maven from a clone, and the example against that jar |

**A Java standby was cold.** All languages fail over in the same darkness, since the election varies by more than the 0.1 s in question. Java came 0.153, 0.130 and 0.120 s
after Go, and Python at most 0.013 s. `-Xlog:class+load` showed 201 classes between the first grant and its write: Gson's reflection, annotations' proxies, and the method handles
of a record's `hashCode`. That took 52 ms in one JVM alone, and three shared the cores. Parsing and hashing by hand was not tried, as the next lambda or record would bring the cost back.
A session now takes a sample grant as it opens. That leaves 11 classes, and Java comes 0.017, 0.013 and 0.010 s after Go. A program's own work is still cold the first time.

**The slow rate was not Java's.** One run gave 8,800 writes a second, and the first guess was a lost lease. Fourteen more gave 56,000 to 108,000. Sampling each half second
then caught slumps in all three languages under one fence: Go fell from 95,000 to 7,000, and Java's run gave 11,200. With the data in memory none of nine runs slumped,
while a small sync on the shared disk took from 1 to 52 ms. So the disk is the likely cause, though no slump was caught beside that probe.

**A second fault is slow.** In the audit, a JVM that paused alone lost its record after 1.8 s. With a region going dark within 3 s that took 5.7 and 5.8 s, and a killed sidecar's
records took 8.2 and 10.1 s. That keeps the promise of 15 s. It looks like permits running out in place of withdrawals, and [had several causes](budget-of-a-failover.md#a-ttl-and-not-6-to-10-s).

## Scan and Reserve

The sidecar runs up to 1 MB ahead of a scan's visits, so Go's cut at the visit no longer bounds a report's age.

| Option | Verdict |
|---|---|
| A search's 0.3 s for each host | Not built. 1 MB is thousands of hosts, so visits of 0.1 ms would lose some |
| Acknowledge each host | Not built. It costs a round trip for each |
| **Send each host, and the flags, with the time that they have left** | Chosen. It needed `Host.AgeNow` and `Answer.FlagsLast` in Go |

Python scanned 5,000 hosts, each of which reported its own clock, in 0.06 s. With visits that took 1.2 s in all, the answer was still complete. With 2 ms each, it visited 1,846
and was flagged; the oldest report was truly 4.86 s old. No stated age was below the true one.

For `reserve` the program sends the host back, and `client.NewHost` rebuilds it. Searching for it again would cost the round trip that `Reserve` exists to spare.

## Not deleted

Python's own session stays. Programs that follow 0.5.0's manual name a node's HTTP port and have no `kestrel` program on their machine, so nothing could run a sidecar for them.
