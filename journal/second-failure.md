# A reboot while a region is dark

## The problem

A dark region leaves a cell with three voters of five. If one of them reboots, it has [no proof](coming-back.md) that its disk is current, and the cell stops until the region returns. In 0.3.0 that window lasted until the repair,
from 10 s to over 35 s.

It cannot be closed altogether. The rebooted voter might have elected a leader with the two dark ones, committed, and come back from an older image; the other two cannot rule that out without trusting a clock.
What helps is a committed change of membership, after which the dark voters no longer make such a majority.

## Options

| Option | Slack afterwards | Cost |
|---|---|---|
| Replace the silent voters at once, from 5 s | Full, once the copies are done | Built (`5c129e4`). On the small fleet it copied 61 snapshots in 12 s, to machines that had just taken the burst, and went on after the region was back. Three of five runs then had false failovers, for which [renewals share the blame](renewal-beat.md) |
| Drop both silent voters: three of three | One failure of any kind | With three regions the two voters of one region are then a majority, so an acknowledged write may be in one region only. And a returning region cannot help. Not built |
| **Drop one: three of four** | A reboot, with any disk that has state; not a death | Two log entries, and no copy |

With four voters a majority is still three, so every write still reaches two regions. But three of four are enough for a *ballot*, which then needed all voters but one ([it now needs two proofs](bugs/former-voters-revive-cell.md)), so the cell comes back from the reboot by itself.
The leader does this alone, after 4 s of silence, so it needs no parent. The dropped voter returns as a learner when it is heard again. Replacement still follows, but can now wait for the burst to end, and be paced.

## How often a reachable majority is left stalled

In the simulator, with three regions, each of the three survivors was rebooted with its disk intact, in five seeds:

| Reboot, after the region went dark | Stalled, of 15 |
|---|---|
| 0 to 4.5 s | 15 |
| 5 s | 3 |
| 5.5 to 8 s | 0 |

Any change of voters has its own risk, that a split falls in the middle of it. In 2,000 random seeds that stalled 9 runs without dropping and 6 with it, so dropping adds none that we can see. The slowest grant was 11.8 and 12.5 s.

One seed in 2,000 showed a cost that we had missed: five voters outlive two lost disks, and four did not. But two of four meet every majority, so a ballot now goes ahead when all four answer and two have state. As with five, that is safe while no more than two disks are damaged.

We could drop the voter with the new leader's first entry, and have a window of under 2 s. But a busy machine is often silent that long, and each such change is one more chance for a split.

## What remains

A reboot in the first 5.5 s, or a power cut of all while a region stays down, needs knowledge that only an operator has: that the disk is the one the machine went down with. Status says so and names the sites,
and `kestrel admin vouch SITE` lets their replicas vote as if they had proof. Nothing is discarded. By hand, four sites took about 11 s from the command to a working cell.

## Dropping the voter sooner

A change of voters no longer holds up liveness, so the leader now drops one after 2.4 s. The same simulation, of 15 reboots each:

| Reboot, after the region went dark | Dropped after 4 s | **2.4 s** | 2 s |
|---|---|---|---|
| 2 s | 15 | 15 | 15 |
| 2.5 s | 15 | 10 | 6 |
| 3 and 3.5 s | 15 | 0 | 0 |
| 4 s; 4.5 s | 13; 1 | 0 | 0 |

Each change forces a checkpoint, which at 2 s would fall into the burst of small machines. Among heirs that are equally near, those at the three remaining voters' sites now inherit last, so the burst is less likely to bring such a machine down.
