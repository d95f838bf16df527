# Credit, not guesses

## The problem

In 0.3.0 a write passed 14 limits that did not compose and 8 loops that sent it again. Three places guessed at overload from latency:
the client's pacing, the node's spacing of commands, and its patience by lag. [Each had cured one collapse](overload.md), and the next
one came anyway:

- After one leader crash, a controller that pipelined 16 MB/s could stop writing for good, on idle cores.
- At five times capacity, with values of 1 MiB, goodput fell to zero.
- A load that the fleet served without error stayed collapsed a minute after 30 s of starvation.
- Writes to a cell without a majority used up the node's one budget, and writes to healthy cells were refused.

By reading, the first is a deadlock. The node refused a write for lack of room, the client sent the next one again, and the room
filled with writes that waited for a predecessor that could not get in. We did not confirm that by a trace.

## The design

A node has one stream of numbered frames to each cell's leader (`9052263`). The leader takes a frame only after the one before it,
so one refusal is a promise about every later frame, and the tail can go again as it stands.

| Question | Answer | What we did not do |
|---|---|---|
| Is a late frame lost? | A ping goes behind the frames, and its answer names the last frame taken and the last answered | A timeout. It cannot tell slow from lost, which is how copies bury a slow leader |
| How is a broken link gone round? | Another voter or a neighbour passes the bytes on, and keeps no state | Raft's forwarding of proposals, which may drop or reorder them unseen |
| How much may be in flight? | The leader's budget, divided among the streams that use over half their share | Dividing among all streams: twenty calm sites would cost an heir its burst |
| Who goes first? | Control, first writes, sessions with under 64 KiB in progress, then identities in turn | A queue at the leader. With honest credit none forms there |
| What about a burst on an idle stream? | First writes have 8 MiB of their own, before any answer | Slow start for them too |
| What does a client do? | It keeps each home within the credit in its last result (`14e8568`) | One window for the session, which a dead cell would fill |
| And an old client? | Its stream is not read, until its cell has saved nothing for 3 s | Refusing at once, which breaks its order and makes it send copies |

Grants are a subscription at the nearest replica, which pushes pages against a credit in bytes. The late grants after a drain had a
plain cause, by reading: the node dropped the voter from its list, and so ignored the refusals that came from it. A replica now tells
its subscribers as it leaves, and the node moves as soon as it knows.

The simulator runs both cores, the node's and the client's, where it had models. 1,500 further seeds passed at `9422e13`. Of 2,000 at `162b7f2`,
two (5585 and 6395) left a cell without a leader, after two disks were emptied during a change of voters.

## Old against new

Real processes on five cores of a shared machine, on whose other cores the load varied widely. Each figure is one run. The first row was run on
both builds. In the others, "old" is how the fault was reported on 0.3.0.

| Case | Old | New |
|---|---|---|
| 150 and then 750 writes of 1 MiB a second: saved | 94 and 12 | 98 and 81; with the old client 88 and 59 |
| 70,000 small writes a second, 45 s after the nodes were starved: share saved | Collapsed | 1.02, 0.92, 1.00. The cores are 90% busy in the calm |
| 16 MB/s through 30 leader crashes | May stop for good | Full rate 8 s after each; so too through 8 with the old client |
| Beside a dead cell: failed writes, and the slowest | Refused | None; 0.2 s |
| Eight writers of 1 MiB under a cap of 512 MB | All voters killed | None; peak 226 MB (with the memory budget) |

The old client misses the target of 80% of the peak. Its backlog from the first step may still be draining in the second; we did not check.
The new one saved 105 and 66 until it cut its backlog short and stopped copying values that it would refuse.
In `drill overload` and `overload-large`, with whole cores, the worst step saved 96% and 83% of the peak.

## What each part gains

**A budget that shrinks** (`956c567`). We first gave the leader a fixed budget: its quorum's round trip at 128 MiB/s. On a slow machine that
is most of a second of queue. It now shrinks while hungry streams' quickest frame takes over one and a half round trips. That is a guess from
latency again, but one, at the one place that knows the round trip, and it can only slow those who ask for most.
`drill overload --site-cpu 0.25`, alternating:

| | Others' stall p99 | Saved at capacity, a second |
|---|---|---|
| Fixed | 748, 882 ms | 9,791; 12,498 |
| **Shrinking** | 617, 502 ms | 9,580; 9,937 |

A bystander's p99 there was still three to six times its calm's, against a target of two, so [the budget now grows instead](standing-queues.md).

**Cutting a backlog short** (`f39f451`). With credit alone the 70,000 writes a second came back, but the 650,000 that had queued took over
15 s to drain. Refusing all that waits 2 s would fail a single large burst, and callers that merely wait in great numbers, which 0.3.0
served. Only a backlog that has stood for 2 s and *still grows* is cut. With that, `drill overload` is calm again 1 to 3 s after its floods.

**Bridging gaps** stays. We expected credit to replace it, but a write can still run out of time at the node, and
[the next would come back early](impatient-writers.md). The client now leaves that to the node, and no longer sends the next write twice.

**Deleted:** pacing and patience by latency, the rule that only a cell's oldest command is repeated, the proxies' table, and the transport's
[turns](narrow-links.md). Write gap at p99 with uplinks of 100 Mbit/s, alternating:

| | Cells of 3,250 records | One of 13,000 | One of 13,000 at 400 Mbit/s |
|---|---|---|---|
| Turns (`3c7c981`) | 2.77, 3.60, 2.56 s | 4.45, 4.76 s | 2.31 s |
| **None** | 2.57, 2.58, 3.17 s | 4.07, 3.89 s | 2.34 s |

**Waiting for a slow carrier** (`87e5494`). A follower gave up on carried appends after 1 s, and the leader then sent all in flight again. It
now waits while its log grows. With the cell of 13,000 at 100 Mbit/s: 5.38 and 5.34 s before, 4.45 and 4.76 s after.

## What failed

- **The path did not shrink.** Its files had 4,781 lines and 51 named times, and now have about 7,000 and 40. Fair queues, subscriptions,
  the leader's end and the limits on dials did not exist before, and outweigh what went. A second look for things to fold landed nothing:
  - Watches as subscriptions would delete the replica's parked queries, about 110 lines. By our estimate a feed would need over half of that again, to follow a moving
    home and to give credit from its memory. Not built.
  - Writes could wait for room in the reads' tree, which saves about 70 lines and a timer. We drafted it and stopped: a stream must be refused once its *share* has saved
    nothing for 3 s, and the tree does not know that. A plain timeout refuses streams that are only far back in line, and the cell's silence misses a slow reader or a moving home.
- **A deposed leader with a stalled disk kept its streams.** It answers pings with the new term, which we took for its stream's term.
  `drill stalled-disks` found it. The simulator had not, since a few slow writes break none of its rules.
- **Detours flapped** when a leader was both slow and cut off, since each proxy seemed dead before its first answer. A detour now gets as
  long as it took to find.
- **Old clients starved each other.** Whichever stream had just been answered took the room that came free. They now queue for it.
- **Expiry sorted the queue.** With 77,000 writes waiting for a dead cell, a healthy cell's writes took up to 4.7 s. It filters now, and they took 0.2 s.
  The same run had a second fix, so the cause is likely and not proven.
- **Cold connections looked like trouble.** With 600 cells nearly every far read meets one. It seemed late, so the node pinged the next voter,
  which was cold too. 3,000 sites made 27,000 handshakes a second and collapsed with no fault. Rare calls now share a hub's connection, a dial's time
  is not lateness, and lateness may cause four dials a second (`9422e13`). On 250 machines a fleet with five sites a cell, which had collapsed
  in its set-up, then passed, though with other fixes too. At first the budget also held back the first ping to a new cell, which may be why one
  handoff took 5 s (`f67559f`).
