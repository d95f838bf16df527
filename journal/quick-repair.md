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

FIGURES

## What remains

- A group of five needs two new voters before it outlives a second region. The second still comes after 23 s, and in turn.
- A copy yields processor time, and waits for a failover. On a narrow link, one from a follower is held back only by its window, which is about one round trip's worth of queue.
