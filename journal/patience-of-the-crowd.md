# A sponsor allows all what several have survived

## The problem

With permits the reference drill had hundreds to tens of thousands of false failovers. In all 98 that we traced, sponsors had withdrawn for a silence that was real:
a node or its controller had waited 1.3 to 2.4 s for a processor. We had first blamed the write beat, then the deletions that came with the switch, and then permits that run out.

Sampling every thread's state showed why a machine stalls some processes long before it is full. With 20% of its time idle it had 800 runnable threads: up to 228 on one core, and none on others.
We did not find why the kernel leaves them there. The load's higher priority may play a part, but one trial of changing it showed nothing certain, and the drill stays as it is.
Both times that this happened, at search's start and at the region's return, [handshakes](#what-filled-the-machine) had added 4.5 cores.

## Options

| Rule | Result |
|---|---|
| A node on a machine that is over 90% busy asks for 6 s | 650, 0 and 356 records moved wrongly. Stalls begin at 75%, and withheld time counts as idle |
| Its sponsors allow that too | 0, 17,921 and 0. Every real failover on a busy machine took 6 s |
| A sponsor gives all what several nodes have asked for | Not built. In a trace of 90 silences of over 1.45 s, three nodes had asked in 27. A node asks only after a gap of 0.7 s, and a round trip later |
| **A sponsor goes by the gaps that it sees itself** | In 88 of those 90, three other nodes had had a gap of 0.5 s or more in the 3 s before. The other two were at a sponsor that had just returned from the dark |

The third longest gap's excess over the period, times eight, covers 87. Times three, as a node uses for its own gaps, covers 43.
The rule needs no measure of the machine, so it also serves for a hypervisor or a congested backbone. It grows with the lateness: under 0.39 s it changes nothing.

A lost renewal is no late one, or 1% loss would slow every failover. Nor is that of a program which renews seldom. The dead add nothing, since their gaps never end.

**The price:** while three of a sponsor's nodes stall, a real failover can wait up to 6 s.

## What filled the machine

A thousand nodes made 182,000 handshakes in one run of the drill, at about 1 ms each. No part of a handshake is over a sixth of that, so we went for their number.

| Who dialled | Handshakes | Cure |
|---|---|---|
| Requests to cells, and connections kept for standbys | 76,000 | [Standbys no longer multiply](standbys-under-lateness.md) |
| Sponsors, for keys with the voters that they may have to tell | 36,000 | The same, and sites that share sponsors stand by at the same cells |
| Search, mostly second tries | 33,000 | None |

In a cold start on too few cores, 28,600 of 64,700 dials failed: hundreds took turns at each node until all timed out. Dials that no message waits for now go 16 at a time, and not at all from a swamped node.
We have not timed that by itself.

## What it gave

At `7931a57e`, with much else changed too, the reference had 7,800, 0 and 0 false failovers. In the first run the host withheld 107 core-seconds, and we have not traced it.
Three runs at 3,000 sites had none, on machines that lost up to half their time. [The manual](../docs/performance.md) has the other figures. Doubts remain, since the stalls do.

## A fault in the first version

A model-made review found that a session's first renewal counted as a stall of 6 s. So three sessions that opened at different nodes put off the failover of all others at their sponsors, to 5.75 s in a test.
Our test had opened every session at its start. All the figures above were taken before the fix. It could have hidden false failovers in a drill's set-up, and may explain some slow second faults in the audit.
With the fix, at `3b12922d`, three more runs of the reference had no false failover. Two failed for searches refused in the calm, and their slowest records took 8.0 and 5.5 s.
