# The last tenths of a second

Detection was said to be within 0.2 s of its floor. We logged every message, proposal and congestion window to see where those tenths went.
Runs had five cores of a crowded machine, unless they are called quiet: those had 32 cores, and the builds before and after ran in turn.

## One site dies

    kestrel drill site-dies --regions 3 --sites 20 --records 39000 --writes 2000 --fault-for 3s

The fault comes 0 to 200 ms after the last renewal, which hides small gains. So we count from that renewal.

| Step, ms | Before | Now | Floor |
|---|---|---|---|
| The owner believes | 1,647 | 1,647 | [1,606, to ride out a blip](bugs/blips-put-leases-in-doubt.md) |
| Clocks' rates, and its time to stop | 53 | 53 | |
| The way to the second sponsor, and back | 80 | 0 | 0 |
| The renewal's lateness, timers, and handing the grants over | 12 | 12 | 0 |
| The first writes' round trip | 80 | 80 | 80 |
| A second, since 720 KB met a window of 415 | 90 | 0 | 0 |
| Framing, pacing, syncs and applying | 22 | 22 | A few |
| All | 1,984 | 1,814 | 1,780 with today's TTL |

**Two sponsors that last heard the same sending bound the same belief,** so the nearer one's date now serves both. Alone, that took three runs from 1,982 to 1,985 ms to 1,901 or 1,902.
Supports are withdrawn when they were before, so blips are ridden out as before. A dark region has no near sponsor, and gains half a round trip at most.

- We did not use the controller's sequence numbers, which a program may repeat. Each node numbers its own rounds, from a random start.
- A sponsor names no round while an answer may outlast it: one that overtook it, came through another node, or had another TTL. Tests reject the rule without these conditions, or with rounds that differ.
- The first version shortened the wait for other owners too, and two that died together ended in two entries.

**The leader's neighbour now pads its links with 1 MiB.** That saves the other 90 ms, and 1.5 MiB saved no more.

Quiet, the longest gap went from 1.80, 1.89 and 1.81 s to 1.73, 1.66 and 1.77. A fault within 20 ms of a renewal still takes up to 1.82 s.

## Beside etcd

| Quiet, p99 in s | Expiry proposed | Values delivered | Write gap |
|---|---|---|---|
| Before | 1.48, 1.41, 1.48 | 2.46, 1.86, 1.89 | 3.30, 2.24, 2.19 |
| After | 1.55, 1.57, 1.60 | 2.03, 1.95, 1.97 | 2.45, 2.26, 2.22 |

The host withheld time in the first pair. Counted from the expiry the others gained 0.1 s, which the faults' phases hid.
**1.8 s is out of reach.** With no work at all the gap is 1.63 to 1.83 s, by the phase. That leaves a median of 70 ms to move 130 MB out and 390 MB in, which takes 0.4 s on these cores.

## A short TTL

    kestrel drill region-dark --ttl 800ms --round-trip 20ms --fault-for 2s

In 4 of 15 runs, first writes took 107 to 131 ms and not about 50. The three that we traced sent part of them over the neighbour's cold connection.
The cell had been filled 4 s before, and its next turn to pad came up to 6 s later. It now pads as soon as it has grown, and in 15 runs no first write took over 68 ms.
Fourteen had a gap of 0.68 to 0.85 s. One took 1.22 s, with a late election and a slow commit, while the disk was stalling.

With 60 sites on five cores, first writes wait for a processor: 0.15 to 0.2 s, for a gap of 0.85 to 1.03 s. With 30 sites and 4,000 records it is 0.71 to 0.83 s.
Quiet, and before this change, half were written by 0.70 to 0.76 s. But in four runs of six, of both builds, the last hundredth took 0.21 s longer, for 0.91 to 0.96 s.
**We could not repeat that tail where we could trace it.** Its length suggests the kernel's retransmission timer on a client's connection, or the shared disk.

## Handoffs

Handoffs caused doubts in the calm, which we had not suspected. A controller that was new to the cell got its grant before its first touch was answered, since that waited for the next renewal or the attach's answer.
The touch now leaves right behind the attach, and the sponsors hear of the cell at once. Of about 600 handoffs among 40 sites, 102 began in doubt before, and 16 and 15 now.
Those last under 4 ms: the grant and the confirmation reach the controller on different streams. To hide them would take a timer in the library.

This also shortens the 4.7 s of a controller that goes dark as it is invited: in the simulator, one that dies 5 ms later is missed in time. One whose touch is lost with its region is not.
We did not renew at once, as first planned, since that would put off the failover of all its other records by up to 0.2 s.

With no fault the longest handoff is 1.0 s. One that meets a fault costs a failover and the time before it, or 1.2 s and three round trips of waiting for a dark controller. **Neither always fits in 2 s.**
Through [a region's loss and return](slowest-requests.md#one-record-and-one-handoff-take-five-seconds), the longest of three runs took 2.60, 2.29 and 3.02 s. Three runs cannot show that 4.7 s has become rarer.

## Which other records stall

| Records | For | Why |
|---|---|---|
| In a healthy cell whose nearest quorum went dark | 0.2 s and a round trip | We think that entries for the other voters were waiting in their batch. Sending those sooner would gain 80 ms at most, and was not built |
| In a cell whose leader crashed | 0.5 s | The election, and a commit |
| In a lost cell, written before its election | Up to 1.55 s | No voter stands before 1.1 s, which is the price of riding out a blip |
| In a lost cell, first written after its election | 0.7 to 1.3 s | The node sent the write to the dead leader, and asked the others only once it and a ping were late |

Replicas now tell their subscribers of a new leader, which ends the last kind. In one pair of runs with `--scattered 0.1`, it had three such writes before and none after.
With time to spare, p99 was 0.23 to 0.34 s among three or five regions, and 0.22 to 0.29 s beside etcd. In the run whose host withheld the most time it was 1.12 s.
So it misses 0.4 s where processors are short, or where over a hundredth of the written records are in a lost cell and owned elsewhere.

## The calm

| Two clusters of 30 nodes at once, three times | Rounds 20 ms apart | 18 ms |
|---|---|---|
| A write beyond the round trip, p50 in ms | 15.5, 15.5, 15.5 | 14.5, 14.3, 14.4 |
| Nodes' processor time, s | 7.00, 6.88, 6.88 | 7.09, 7.29, 7.22 |

That would meet 15 ms. We left it, since it pays 4% of the processor time for 1% of a write's.
Nothing new was tried for [a small node's memory](halving-the-calm.md#memory), or for a saturated cell.
