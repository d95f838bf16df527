# Lateness ends no connection

## The problem

In an overloaded fleet, handshakes between nodes rose from 2 to 20 a second, and every run on 500 machines warned of paths that drop large packets.
Reading the transport found four ways in which a process that is merely late lost connections or made more. Each adds work to the node that has least time.

| Lateness | What happened | Now |
|---|---|---|
| The peer reads nothing for 4 s, and its window shuts | `TCP_USER_TIMEOUT` ended the connection, with what it held. That [passed for a narrow path](bugs/paused-voter-gets-small-packets.md) | The connection waits for up to 30 s while the peer's machine answers |
| Either end takes 8 s over a handshake | The queue was dropped, and a new dial joined the old one in the peer's backlog | It waits for up to 30 s. Keep-alives, from the second second on, end it within 4 s of a cut |
| The dialler's own timer for a second connection rings late | It opened one, although the first had connected | It first takes as long again to look |
| The dialler is held up past its 3 s to connect | The queue was dropped | It tries once more |

## A shut window

| Option | Why not, or what it costs |
|---|---|
| Let the connection end, and only keep that from narrowing the path | It leaves the lost messages and the handshake |
| Time every connection in the process | A timer and a system call for each busy connection, several times a second |
| Raise the time-out once the window is seen shut | A sender that is late too would not see it in time |
| **Take the time-out over before a write that the window may not hold** | Chosen. Other connections cost one system call for each window's worth of bytes, and the sender's own lateness can only put a verdict off |

Linux tells the peer's window from 5.4 on. Older kernels keep the old rule.

## One budget

Every dial and every handshake, accepted ones too, draws on one bucket of 50 connections a second, with a burst of 500. A dial that finds nobody costs a fifth of one.

| A dial for | Waits until the bucket holds |
|---|---|
| A write, a vote, a renewal, a copy, or warming before a burst | Never |
| Search | 10 |
| A kept connection that nothing waits for | 100 |

So whatever can wait gets what the needed connections leave, and nothing while those exceed the rate. Needed ones are bounded by one for each link, and by [the pacer](peer-connections.md#handshakes-take-turns).
A budget in measured processor time was rejected: on a crowded machine one preempted handshake would count as fifty, and a fleet would start slowly.
The rate is a twentieth of a core by the pacer's figures. It was not tuned.

## What it costs a failover

`drill region-dark --regions 3 --sites 10 --records 9000 --writes 500` on three cores, in turn with and without this change alone. All runs passed.

| | Write gap at p99, in s | Median |
|---|---|---|
| Without | 1.79, 1.73, 1.80, 1.76, 1.84, 1.76, 1.85 | 1.79 |
| With | 1.82, 1.89, 1.78, 1.83, 1.71, 1.74, 1.74 | 1.78 |

A fleet so small never empties the budget, so only unit tests have shown it at work.

## What is not known

None of this has run on many machines, so it is not known how much of the collapse it explains. The metrics `kestrel_transport_dials_total`, `dials_put_off_total`, `second_dials_total`,
`handshakes_under_way`, `handshake_timeouts_total`, `connections_ended_total` and `unread_seconds_total` are there to tell.
A node cannot put off a handshake that it accepts, since it learns the lane only afterwards. The dialler could name it in the TLS greeting.
