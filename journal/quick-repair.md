# Quick repair

## The problem

A cell that has lost a region has voters in two, and a second region's loss stops it. [Rescues](repair.md#a-voter-to-spare-within-seconds) took turns, a quarter of a parent's groups at a time, because copies competed with everything else.
Each copy came from the leader, often across the backbone. If its source died, it waited for 16 s and began again.

## The changes

| Change | Why | Shown by |
|---|---|---|
| [Six voters](six-voters.md) bench one | They have slack again with nothing copied | `TestFirstWritesWaitForNoOneOfFourSurvivors` |
| All rescues start at once, and sites are probed from 5 s on | For six voters, one new voter in a further region is enough for a second loss | The drill `second-region` |
| A copy asks for more only while both its ends have time to spare | That replaces the turns. The reader decides, from its source's heartbeats, so a pause is never taken for a slow link | `TestACopyWaitsForAFailoverAtEitherEnd` |
| It comes from the nearest voter, and from a follower if one is as near as the leader | The leader's link carries the cell's writes | `TestACopyComesFromTheNearestVoter` |
| It leaves a silent source after 2.4 s, and keeps its part | | `TestACopyGoesOnWhenItsSourceDies` |

A copy that a commit may be waiting for never yields. After a copy from a follower, the next within a minute comes from the leader, whatever went wrong.

## How to resume

| Option | Verdict |
|---|---|
| Go on from the same key in another voter's checkpoint | Wrong. The two parts are of different moments |
| Every voter keeps a view as of one entry, as for [a comparison](comparing-replicas.md) | Not built. All pay for each copy, and saved bytes may differ between releases |
| **The reader sends digests of what it has, and the source leaves those out** | Chosen. It costs 32 bytes for each key, and only after a failure. It needs no agreement, and a source of 0.7.0 simply sends all |

The digests are SHA-256, cut to 16 bytes. Clients choose the values, and a collision would leave a replica with an old one.

## Figures

    kestrel drill region-dark --regions 4 --sites 5 --records 133000 --writes 3300 --value-bytes 1300 --rest-limit 0 --warmup 3s --calm 3s --repair

Its four cells have the grown fleet's size, 47 MB each. This is one run on four cores, with no limit on links. The old code was not run beside it, and no larger fleet was.

| Measure | Result | Target |
|---|---|---|
| Slack in every group | By the drill's first look, at 6.1 s | 15 s |
| Five voters | 18.9 s | 60 s |
| All six | 31.7 s | |
| From the parent's wish to the installed copy | About 4 s across regions, and 2 s within one | |
| Others' stall at p99, failover included | 307 ms, where the calm's writes took 183 | Twice the calm's |

`dark-then-reboot` once failed on virtual time, because a parent took a cell that had just been filled for a light one, and rescued it after 5 s. Its statistics were up to 10 s old. It now reads those of such cells again.

## What remains

- A group of five needs two new voters before it outlives a second region. The second still comes after 23 s, and in turn.
- A copy yields processor time, and waits for a failover. On a narrow link, one from a follower is held back only by its window, which is about one round trip's worth of queue.
