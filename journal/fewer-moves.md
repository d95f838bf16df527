# Fewer moves, and more even regions

## The problem

In [the grown fleet](new-layout-on-real-machines.md#what-stands-in-the-way) the last cells were last because their voters' machines were full before the fault.
Status said for 100 s that most regions had "not been measured". About 900 of 3,600 replicas were copied meanwhile. Near regions were 81% busy, and the farthest 51%.

## Why nothing was measured

Our guess was that busy nodes put off the probes. But the stewards were moving voters all the time, so they had their readings. Reading the code gave three other causes. That run's logs were not kept, so their shares are not known.

| Cause | Now |
|---|---|
| A large fleet's status always takes a second look, of 1.2 s, and dropped the first. A far region's survey of some 40 kB needs longer | Surveys are fetched beside the looks, and any answer is kept |
| One cell of 90 that was late, had a lagging voter or had ended a session made the region's balancer begin afresh | It takes a quarter of the cells. A late cell keeps its last rates, and only its own homes wait |
| One late fetch of a survey passed for a lost region, and held back all moves for 15 s | It does only if no voter in that region answers |

## Why it never came to rest

A quarter of the grown fleet, on 126 machines that were 47% busy, made about 100 copies in its bulk load and 30 in the minute after.
Its samples showed why those went on. **Hosts withhold time in spells of 20 to 30 s, which wander.** Some 22 machines had one in two minutes, and only two or three were slow for most of that time.
A spell was noticed after 12 s and a copy took 6 more, so voters left machines that were about to recover. The withheld time of the last 12 s and that of the burst had a correlation of 0.59, and that of 16 to 40 s before only 0.30.

So once a spell has passed at one of its machines, a region notices withheld time as slowly as it forgets it. Where none has passed it is as quick as before.

## The model

`go test ./internal/control/steward -v -run BusyGrown` has the eight regions and 500 machines, 70% busy, whose speeds differ by up to twice. One in 50 loses 30 to 60% of its time, and the others 40% in spells.
All stewards plan at the same moment, and a copy costs both its ends. The records are loaded in 80 s. Of 3,045 full seats, each row in one run:

| | Copies: in the load; in the next 40 s; 20 s; 60 s | A cell's wait at p90 / p99, s | Machines over 90% busy |
|---|---|---|---|
| As founded | | 12.3 / 32.5 | 25 |
| None of the changes below | 546; 158; 56; 202 | 10.8 / 17.7 | 22 |
| **All** | 18; 264; 31; 2 | 8.0 / 10.8 | 1 |
| All but patience with spells | 23; 423; 120; 196 | 8.6 / 11.5 | 9 |
| All but the wait for a bulk load's end | 403; 25; 4; 2 | 8.0 / 10.9 | 1 |
| All but a higher bar where machines differ more | 18; 321; 34; 6 | 7.7 / 10.9 | 3 |
| All but scattering the stewards' choices | 18; 279; 31; 4 | 7.8 / 10.7 | 1 |
| All but a fitted cost of replicas | 18; 246; 33; 3 | 7.8 / 10.6 | 2 |
| All but detours | 18; 212; 3; 5 | 8.7 / 12.2 | 2 |
| All, and every detour that gains 0.5 s | 18; 404; 111; 51 | 7.4 / 9.7 | 2 |

Without the changes the model makes 962 copies and does not rest, much like the real fleet. The waits are the model's own figures, for the loss of any region.

- **The fit gains nothing here.** We had feared that machines with many replicas would pass for slow if a replica's cost were guessed too low, so a line through all sites' use corrects the guess.
  It stays for a small gain in the slice's model. Without it, 5 cells are still led from slow machines after a minute, where the test allows 3.
- **The herd was a smaller matter than we thought.** Stewards that all choose the one best machine cost 15 copies.
- **Waiting for a bulk load is a trade.** The early copies are more, but of smaller cells, and the fleet rests sooner. The model flatters them, since its load is the same before and after. On real machines they were made for a load that did not last.

## Regions

A founding knows no load, so it may not pay round trips. It now gives each cell the third region that has the fewest backups for its size, of those that are as near. Full backup voters for each site:

| | r0 | r1 | r2 | r3 | r4 | r5 | r6 | r7 |
|---|---|---|---|---|---|---|---|---|
| Each region's cells shared out alone | 0.88 | 0.99 | 0.79 | 0.27 | 0 | 0.70 | 0.84 | 0.64 |
| By the whole fleet's counts | 0.81 | 0.88 | 0.74 | 0.27 | 0 | 0.80 | 0.81 | 0.72 |

Successors still go by room alone. They have the heirs, so evening the calm with them would crowd each loss's burst into fewer regions.

The two far regions can be reached only by paying. A far voter takes a *detour* if a mean machine there saves more than six longer round trips cost. Means of 33 to 75 machines hardly wander.
In the model, detours take the busiest and idlest regions from 75 and 53% to 73 and 57%. **Full evenness is not worth its copies:** 72 and 62% took 270 more, and over a minute longer to rest.
So a voter that must move anyway needs a gain of 0.4 s, and any other 5 s. With a tenth of the records no cell changes a region.

## On real machines

One run had these changes, among many others, on 264 machines. It was at rest 25 s after its traffic began, but its set-up had stalled for a minute on one slow machine, and that hid the moves.
The stewards made 438 copies for 317 cells. Each region began once its own load had ended, and rested about a minute later. Some 110 of their changes took a far voter to another region, which is a larger share than in the model.

That run also showed **rescues copying cells 10 to 12 s after the fault, while the bursts still ran.** There were two causes.
A cell stopped saying that it was failing over once it had dealt its records, long before their first writes. And 47 cells of other regions, which had lost their backups, waited for no failover but their own.
They now wait for any region's, up to 15 s of silence. Three rescues also chose a dark site, which had answered a probe just before the loss.

## The forecast

It had said 5.5 s for a gap of 16.5, 4.1 s for one of 6.2, and 4.0 s for one of 13.4. It gave a burst all of a machine's idle time and a fifth of the rest.
But those machines were full at 85%, and every one paid a quarter of a core more while a region was dark. The forecast now counts both, and gives a tenth of the rest.
By arithmetic on those runs' mean machines it would have said about 14, 7 and 8 s. Its constants come from the same runs, and none has been repeated.

On one machine, three drills of four were then within 0.2 s. The one with quotas was forecast at 8.3 s and took 3.7, where the old forecast had been near. Its use of the kernel is probably counted against the quota.

The forecast also left out silently the cells that had not answered. For those, and where a needed voter's machine has nothing to spare, it now says "or more" and why.

## Left

- A founding does not know which sites share a machine. With sites put on machines by their numbers, the model's fleet made 482 copies against 213, with slightly higher bars than today's.
- The model rests about 60 s after a bulk load, and the aim was 30. A real steward also needs 10 to 20 s to see that the load has ended.
- The heirs' work is not in the sum, which therefore thinks too little of a near region's calm.
