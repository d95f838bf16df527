# A drill across machines as one command

## The problem

[Earlier runs](scaling-out.md) took six commands and a script, and lost their verdict in five ways: loads started late, set-ups
outlasted their time, clocks were set wrongly or not at all, one dead load spoiled the check of all, and histories were gone
before anyone could look again. A fault was timed from the order to partition, which took 1.2 s to arrive.

## The design

`kestrel drill fleet` is started on every machine. The last one leads the rest through nine fixed steps.

| Question | Chosen | Instead of |
|---|---|---|
| When does a step begin? | When the slowest machine is ready, within a limit | Times fixed beforehand |
| Clocks | Measured before and after; each process corrects its own history | Setting them. They were up to 156 ms apart |
| The fault | Each machine injects its own part at an agreed time. It was in effect everywhere within 2 to 31 ms | An order from outside |
| Dropping packets | nftables at the device, in and out, for the drill's ports | A rule on output, or a blackhole route: both tell the sender |
| A lost machine or load | Fails the drill; what there is of the histories is still checked | No verdict |
| Measuring 0.3.0 | Its nodes and library built with today's laboratory | Its own drill, whose gains would pass for the product's |

A run takes 65 s on 60 machines and 131 s on 1,000, of which the check of 11.6 million operations takes 11.

## What we got wrong in the laboratory

- **Our load evicted healthy controllers.** In 2 of the first 9 runs one lost its first 256 leases during the set-up. Both shared a
  machine with a relay, so we blamed handshakes. The histories showed every controller of that machine mute for 2.5 s: 768 goroutines
  polled every 20 ms for their first writes, at a priority above the nodes'. They no longer poll. Rarer evictions of new attachments remain.
- **Seating** had been weighed for cells of 20, and put a collector, a new leader and two heirs on one machine. It now counts the calm in each burst.
  We could not tell its gain from the noise.
- **Clock readings queued** at the leading machine, and passed for 45 to 59 ms of drift on 1,000 machines. Reading the slow ones again gave 6 ms.
- **The launcher gave each node three threads** on one core, where a deployed node has one. One thread gave 3.83 s against 4.95, and 2.93 against 3.37 and 3.13.
- **`burst-reboot` counted the wait for an operator** against promise 3, which needs a majority. That time is now left out. Its gap is 17 s.
- **A load closed its history after its own read-back,** and went on inheriting, so a slower load could read a value that no history had. It now waits for all.

## The small fleet at the end

Three runs of each, alternately, on one set of 60 machines. All six passed.

| Build | Write gap p50, s | p99, s | Stall p99, s | Calm: mean | Busiest |
|---|---|---|---|---|---|
| 0.3.0 | 3.21, 3.22, 3.24 | 4.55, 4.02, 4.13 | 0.61, 0.72, 0.62 | 33, 33, 33% | 89, 78, 76% |
| `95198c1` | 2.60, 2.24, 2.28 | 3.32, 2.89, 2.71 | 0.50, 0.93, 0.35 | 34, 35, 35% | 64, 72, 86% |
| Target | | 2.5 | | 25% | 45% |

## Each change on the small fleet

60 one-core machines, whose speeds differ by a factor of two, joined by tunnels that run on the same cores. Each figure is one run. The p99
belongs to the two or three slowest machines, so the p50 is the steadier guide.

| Build | Write gap p50, s | p99, s | Calm: mean / busiest | False failovers |
|---|---|---|---|---|
| 0.3.0 | 4.13, 3.82 | 6.75, 4.50 | 32 / 71%, 34 / 83% | None |
| Cells of five, two successors (`5c129e4`, `9e7c382`) | 2.88, 2.98 | 4.71, 4.95 | 50 / 88%, 53 / 90% | None |
| The same with its data in memory | 2.60 | 3.33 | 49 / 84% | None |
| The credited stream (`6cb1ba3`) | 3.20 | 6.86 | 52 / 89% | None |
| Batching for 24 ms (`87e5494`) | 2.75 | 3.34 | 43 / 75% | None |
| The successor wins; renewals on a beat (`8805a4b`) | 2.36 | 3.73 | 39 / 73% | 3,939 |
| Two timers (`cbda852`) | 2.13, 2.23 | 3.37, 3.13 | 39 / 72% | None; 1,699 |
| The same, reverted | 2.23 | 2.79 | 37 / 61% | 3,754 |
| Rescues staggered (`2764e19`) | 2.16 | 3.60 | 43 / 83% | None |

The false failovers all came 4 to 12 s after the region returned, when every weakened cell was being copied at once. Two timers
gave the first grants sooner, but on these machines the burst hides it.

| Sites in a cell | 3 | 5 | 7 | 8 | 10 | 20 |
|---|---|---|---|---|---|---|
| Before batching and the beat: p99, s | 6.08 | 4.71, 4.95 | | 5.56 | | 7.58 |
| Its calm, mean | 60% | 50, 53% | | 46% | | 34% |
| After: p99, s | | 2.79 to 5.14 | 2.85 | 2.86, 2.94, 3.23 | 2.89 | |
| Its calm, mean | | 38 to 43% | 37% | 34 to 40% | 36% | |
| 250 machines: p99, s | | 2.81 | | 2.94 | 3.53 | |

[Cell size](cell-size.md) has the choice. Only the two batching windows above were measured here.

## The roofline

A fit over 120 machines' calms gave 54 µs for a TCP packet and 106 µs for a datagram, at each end, and 420 µs for a write to disk.
In a profile of whole machines the nodes had 43% of the busy time, the tunnels 29%, other kernel work 22% and the load 6%. Above 60% busy the
hypervisor also withheld 20 to 40%. A value has 1,290 B on average. The measured figures are of `2764e19` with cells of eight.

| | Floor | Measured | Ratio |
|---|---|---|---|
| Calm, bytes from each machine: five copies of each write | 5.3 Mbit/s | 6.5 | 1.2 |
| Packets: one to the leader and one back, full ones to followers, acknowledgements and renewals | 830 a second | 1,055 | 1.3 |
| CPU: those packets (9%), 50 syncs (2%) and a bare server's work (2.4%) | 13% | 40%, with 6 withheld | 3 |
| Burst, bytes: 39,100 values to the heir, back, and to two followers | 202 MB | 240 | 1.2 |
| Packets, with one acknowledgement for two | 209,000 | 225,000 | 1.1 |
| Time: 14 core-seconds, were they spread evenly over what 40 machines have to spare | 0.6 s | 1.3 s | 2.2 |

So the burst sends little that it need not, and is slow because a cell's new leader and the follower that sends its values are full while
most machines are 45% idle. The calm is far from its floor in CPU alone: the fit leaves 17 points that follow no packet, of timers, search and wake-ups.

## At scale

**3,000 sites collapsed before any fault** on 128 four-core machines (`5f9e305`, 600 cells), and stayed so for minutes after the traffic had stopped.
Handshakes rose from 6,000 to 27,000 a second. A read of a far cell met a cold connection, seemed late, and dialled every voter; late renewals
and surveys dialled more. 750 sites on 250 machines collapsed in the set-up. Recording the stack of every dial gave 30% to probes and 30% to
renewals. `9422e13` and the changes after it cured both. We cut these three runs short, so they have no verdict. The small fleet shows none of this.

250 one-core machines in eight regions, with a quarter of every count, so that the dark region has 50 sites:

| Build | Write gap p50 / p99 / max, s | Stall p99, s | Calm | Verdict |
|---|---|---|---|---|
| 0.3.0 | 2.93 / 3.68 / 3.70 | 0.52 | 42 / 91% | Passed |
| `2079b4c` | 2.28 / 2.94 / 2.97 | 0.37 | 41 / 84% | Passed |
| The same, cut off alive, cells of six | 2.25 / 3.35 / 6.07 | 0.42 | 43 / 86% | Passed |

The whole fleet on 1,000 one-core machines. No run had a violation, and every record moved.

| Build | Write gap p50 / p99 / max, s | Stall p99, s | False failovers |
|---|---|---|---|
| `2a97f1a` | 2.88 / 5.75 / 6.19 | 1.45 | 2,682 |
| Cut off alive, under a profiler | 3.37 / 7.54 / 7.78 | 2.10 | 3,795 |
| Cells of five | 2.30 / 4.48 / 11.6 | 1.46 | 1,086 |
| One thread, `GOGC=300` | 2.40 / 3.68 / 4.65 | 1.37 | 736 |
| `0e178f4`: the return is paced, and one thread | 2.26 / 3.13 / 3.31 | 0.77 | 494 |
| The same again | 2.35 / 4.69 / 7.83 | 0.87 | 2 |
| And again | 2.29 / 6.25 / 6.63 | 0.70 | 1 |
| The same, cut off alive | 2.37 / 3.96 / 4.00 | 0.80 | 2 |

**Every run failed, and the median p99 of 4.69 s misses the target of 3 s.**

In the first, eleven sites were evicted 5 to 10 s after the region returned, when 43 of the smallest successor's 100 machines were full with
backlogs and snapshots. With that paced, the examples of the 494 were at a machine from which the hypervisor withheld 60 to 100%, and one more
controller lost its first leases in the set-up. The cut run's two were handoffs to a controller that had never used the cell: the grant came after 3 s, already in
doubt, and the session expired. The other three were single records too, whose histories we did not read. That cause is still open.

The whole fleet on 128 machines of four cores:

| Build | Write gap p50 / p99 / max, s | Stall p99, s | Calm | False failovers | Violations |
|---|---|---|---|---|---|
| `412c5ef` | 2.31 / 5.50 / 5.83 | 8.22 | 65% | 188,252 | 3 |
| The same, cut off alive | 2.17 / 3.12 / 3.24 | 5.05 | 61% | 91,782 | 2 |
| 0.3.0, on the machines of the next two | 3.19 / 3.97 / 4.62 | 0.58 | 62% | None | None |
| `95198c1`, with histories closed late | 2.30 / 3.66 / 3.78 | 9.87 | 64% | 355,803 | None |
| `7f83a63`: starved voters wait longer | 2.01 / 9.18 / 9.71 | 3.67 | 61% | 176,473 | None |

**0.3.0 passes here, and every run of ours failed: a regression.** It has 152 cells against our 442, and we did not try ours with fewer. The last run's
grants came within 2.3 s at p99; why its first writes were late is unknown. In the first two, whose logs we have, nearly all evictions came 4 to 16 s after the region returned. We guess that the pacing, which waits for a leader's ticks to run late,
does not begin where the tunnel is full before the cores are. Three violations were records with no grant within 15 s. The other two were one record, read 7 s after
its owner's history had closed, which probably explains them.

## Overload

One run of each drill at `95198c1`, on a machine of eight cores. None had a violation. Ten of the eleven passed.

| Drill | Result |
|---|---|
| `overload` | 95 to 100% of the peak saved, though the program could offer only 1.3 to 4 times as much. Bystanders' p99 up to 2.65 times the calm's, against a target of 2 |
| `overload-large` | 85, 93 and 100% saved. Bystanders' p99 up to 5 times |
| `greedy-readers`; `dead-cell` | Bystanders' p99 up to 1.7; 2.9 times |
| `starved-nodes` | **Failed:** while all nine nodes had 2% of a core, one controller's session expired, with 334 leases. `68f6a19` answers this |
| `heavy-load-faults` | Calm again within 2.5 s |
| `memory-cap`, `disks-fill` | No node ended |
| `burst-crash`; `dark-then-reboot`; `burst-reboot` | Write gap p99 7.6; 6.3; 17.4 s. The last waits for an operator |

## Ten controllers a site, and the other faults

Six machines' parts ran on one, with every flag of the workload, `--pause-owners` and `--clocks-apart`. A build whose histories' clocks were 6 s apart passed, and measured them as 6.00 s.

| By arithmetic, for 20 million records on 128 machines of eight cores | Before | Now |
|---|---|---|
| Set-up, which was bound by its requests in flight | 52 s | 16 s, if the cores keep up |
| The dark region's old fences, three at a time for each controller | 55 s | 6 s |
| The check: 100 million operations over 64 machines | 0.4 GB each | The same |

A load used to read back whether or not its records had failed back. It now waits for them, and fails if they do not come.
