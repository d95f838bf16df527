# How many threads a node runs

## The problem

A second scheduler thread costs a quiet node about a fifth of its processor time ([small-nodes.md](small-nodes.md)), so
the lab ran crowded nodes on one. But a new leader's burst splits well, and an installed node got neither choice.

## Options

| Option | Calm | Burst |
|---|---|---|
| Go's default, a thread for each core | Each ready goroutine wakes a thread that finds nothing | Parallel |
| One thread | Cheapest | Sockets, TLS, the log and the collector all wait for the replica |
| **One thread until the process is busy, or an owner has gone unheard** (`a7391b4`) | As one thread | Parallel from 0.5 s before the expiry |

Watching processor time alone would be too late: the burst is over in less than the half second between two readings.
Only owners count as a warning. A dark region's standbys fall silent in most cells of the fleet.

## The monitor thread

While any goroutine runs, Go's monitor sleeps 20 µs at a time. It was 4 to 12% of each node's profile, and each wake-up
preempts something. The runtime has no setting for that, but Linux has timer slack. A thread inherits it, and the monitor
starts before any Go code, so the node sets 1 ms and starts itself again (`65c6caf`).

| One run each, on 24 cores | Without | With |
|---|---|---|
| 500 sites: node cores, and context switches a second | 13.1, 185,000 | 12.3, 151,000 |
| 1,000 sites: write gap p99 | 5.16 s, and 1,137 false failovers | 3.30 s, and none |

The price is that timers fire up to 1 ms late, and that a one-thread node may wait as long for a thread while it syncs.
A write's median did not move.

## What gained nothing

All at 500 sites and 16,500 writes a second, where runs differ by about 4%.

| Idea | Node cores without, and with |
|---|---|
| Huge pages for the heap and the program | 12.9, 13.3 |
| Profile-guided optimisation, from 180 nodes' profiles | 12.2 and 12.5, 11.6 and 12.7 |
| Not waking a leader's replica for commands that would only wait for its next round | 12.8, 13.1. It stays, as it is less work by count |

We had expected much of the first two, since the profile looks like cache misses: flat, and ten times the cost of the
same code in a loop. The misses seem to be in each process's data, which a thousand processes push out for each other.
