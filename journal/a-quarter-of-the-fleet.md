# A quarter and a half of the grown fleet

**With default settings, 53% of the grown fleet passes, with a write gap of 9.65 s at p99. A quarter passes in 6.0 s. The target is 5 s, and the whole fleet has not run on this build.**
[runs/quarter](runs/quarter) has the output of each run.

## The questions

The slice passes and [the grown fleet did not](new-layout-on-real-machines.md). The slice has four regions at one round trip, and loses a seventh of itself, so it shows neither the uneven calm nor a burst that few machines must carry.
A quarter of the grown fleet has both: its eight regions and their round trips, on 126 machines of two cores. It costs a quarter as much, so it can be run often enough to follow the bottleneck.

1. What fills a machine in the calm, by process and by kind of message?
2. What starts the hand-overs, copies and doubts of a busy calm?
3. What do a witness, an even layout and the changes to the burst gain?

The quarter then turned out a quarter less busy than the whole, with the same load on each machine. Above 256 machines these tunnels also go cold. So a fourth question needed 264 machines, called *the half* here:

4. What part of the calm grows with the fleet, and does the new build pass where links go cold?

## The runs

    SITES=105,160,185,210,240,210,240,235 bench/fleet.sh NAME DATA RESULTS host 17,26,31,35,40,35,40,40 --controllers 10 --records 10560000 --writes 264000 \
        --reads 5280 --creates 264 --deletes 106 --handoffs 106 --hosts 79200 --queries 2640 --fault-for 16s --recovery 1s --step-limit 150s

The quarter has 8,13,14,17,19,17,19,19 machines, 50,75,85,100,115,100,110,115 sites, and a quarter of the grown fleet's totals. Its region was dark for 12 to 20 s.
Each row is one run, and each build had machines of its own. A profiler ran on an eighth to a quarter of them, except in the second run. Tunnels on the same cores join the machines, whose speeds differ by up to two times.

| Fleet | Build | Flags | Write gap p50 / p99 / longest, s | Evictions | Doubts from the calm on | Calm: busy; a write beyond its round trip | At rest | Forecast, s | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| Quarter | `24ac9515` | `2-2-1` | 3.16 / 6.23 / 6.55 | 0 | 115 | 47%; 115 ms | After 60 s | 4.1 | Passed |
| | | `2-2-1`, cells of three | 2.84 / 5.24 / 5.99 | 0 | 12,447 | 53% | Not after 33 s | | Passed |
| Half | `521efbe4` | | 5.87 / 13.4 / 15.1 | **980** | 198,670 | 56%; 164 ms | After 25 s | 4.0 | Failed |
| Quarter | `e7aa6d6d` | | 3.24 / **5.99** / 6.50 | 0 | 53 | 53%; 155 ms | Not after 45 s | 12.9 | Passed |
| | | `--wanted 0.01`: those took 2.57 / 5.64 | 3.48 / 6.73 / 8.42 | 0 | 972 | 51%; 150 ms | Not after 48 s | 8.8 | Passed |
| Half | `e128f910` | | 3.83 / **9.65** / 10.5 | 0 | 118,887 | 57%; 161 ms | Not after 93 s | 22.8 | Passed |

No write was lost, none of a healthy controller failed, and no fence repeated. The last run's slowest write took 16.7 s, so we take it to be a dark site's that waited for the return. Only the last run waited for rest as long as the default does. Two more tries gave no figures: one had a wrong flag, and
3,000 sites on 16 large machines overloaded their tunnels, and failed the drill from its set-up on.

## Where the time went

This is the last run. Its limit is 3.19 s: 1.59 s of timers and round trips, and 237 core-seconds of sending over 148 idle cores. Seconds until half, 90% and all were done:

| | Half | 90% | All |
|---|---|---|---|
| Leader elected, of 21 lost cells | 1.32 | 1.38 | 1.51 |
| Expiry committed | 1.71 | 1.82 | 1.87 |
| Values delivered, of 205 heirs' machines | 3.79 | 6.40 | 6.82 |
| First writes saved | 4.98 | 8.68 | 10.5 |

Per cent of the cores, from 1.2 s until 90% were done:

| Machines | Nodes | Controllers | Sending | On disk | Withheld | Idle | Nodes' threads queued | Mbit/s in / out |
|---|---|---|---|---|---|---|---|---|
| All, in the calm | 20 | 7 | 21 | 1.3 | 8 | 43 | 1.2 | 62 / 62 |
| The lost cells' 73 voters | 31 | 6 | 33 | 1.2 | 9 | 19 | 5.2 | 123 / 84 |
| 152 other heirs | 26 | 8 | 26 | 1.2 | 10 | 29 | 3.3 | 65 / 82 |
| The other 22 | 21 | 8 | 21 | 1.4 | 13 | 36 | 1.9 | 40 / 56 |

**The last were last because one voter's machine was full.** Half of the cells were done by 5.5 s, and 19 of 21 by 7.8 s. The last two shared a machine, which went from 51% busy to 99%: it had one's far voter and the other's witness.

## How the bottleneck moved

| It was | Measured as | Change |
|---|---|---|
| The sixth copy, and a calm that never rested | The whole fleet 73% busy | [A witness](witness.md), and [fewer moves](fewer-moves.md). The half is 57% busy |
| Leaders that passed over a voter they needed, and seconds of first writes before each touch | 8 of 10 cells in the first run | [A burst in a slow cell](a-burst-in-a-slow-cell.md) |
| A controller that had left its slow node | The 980 evictions | [It keeps its patience](bugs/moved-controller-loses-patience.md) |
| Page faults on the voters' machines | 113 of the 400 millicores that a burst added to Kestrel there, on seven machines of the half | [Pages for a burst](pages-for-a-burst.md): about 38, on three machines in each of two runs of the quarter |
| Rescues and hand-overs within the burst | 53 and about 25, in the first run of the half | Rescues wait, and leaders give way less readily |

The builds differ in all of these at once, and the machines differ too. So no row's share of the gain from 13.4 to 9.65 s is known.

## What stands in the way

1. **A voter has 0.4 to 0.6 cores for its burst.** These machines are full at about 85%, since their hosts withhold more as they work more. The calm takes 55%, and a failover adds about a tenth to every machine.
   A voter of 34,000 records needs 2 to 4 core-seconds with its packets. The slowest of 63 such machines sets p99, and the whole fleet has 120.
2. **The calm is flat.** A machine sends about 950 messages a second beside its values, of which no kind is over a third. [Its floor](lone-messages.md) has the rest.
3. **The witness is needed in every commit after a region's loss,** but is placed as if it cost nothing. We suspect that for the last cell but one.
4. **Cells of three** spread the burst over more machines. They gained 1 s in the quarter, for a calm that was an eighth dearer and not at rest. On the half's slower machines that would leave little, by arithmetic.
5. **The planner does not come to rest** on machines whose withheld time wanders, and its forecast is now too high: 22.8 s for 10.5.
6. **A calm write is 40 ms slower** at the median than with five voters on the earlier build. It came with the witness and with [two rounds in a beat](lone-messages.md), and was not traced to either.
7. **Wanted records** take 5.6 s at p99, against a target of 2.5. They wait for the same slow cells.

## Wrong guesses

- **That a third of the calm grows with the fleet.** A machine of the half sends as many messages as one of the quarter. But each costs 20 to 30% more, and so does the controllers' own work by up to 17%. We take it to be the machines and their tunnels.
- **That sponsors were slow after the fault because of cold tunnels.** [A new panel counted as late](bugs/new-panel-counts-as-late.md).
- **That five cells finished at the same moment.** The table filed a handed-on record under its owner's cell. It now goes by the record's first owner.
