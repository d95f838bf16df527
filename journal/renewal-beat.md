# Renewals on a beat, through one relay

## The problem

[Smaller cells](cell-size.md) mean four times as many voters, and each relay sends each voter a digest. On the small fleet a packet costs about 100 µs of a core, most of it in the
kernel and the tunnel, and the relays' machines were 77 to 84% busy in the calm at 1,300 datagrams a second. They were then among the full ones in the burst.

Half of those digests were redundant. 0.3.0 sent every renewal through two relays whose digests alternated, for two reasons: a relay's death cost nothing, and
a renewal waited 50 ms on average for the next digest instead of 100.

## What we built

- **One relay** serves a site while all is well. A site whose confirmation is 550 ms late adds the next, and keeps it for 3 s.
- **A beat** replaces the alternation. Each answer says how long the renewal waited, so controllers, sites and collectors come to send 20 ms before the next hop does.
  Only speed depends on it.
- **Repeats at the end of a blip.** Between 750 and 1,350 ms of silence a site or relay repeats itself every 25 ms, since that is the only time at which 200 ms decide a lease.
- Voters answer digests away from the replica's loop, so a burst of writes delays no acknowledgement.
- Followers that hear their leader pulse each other every 2 s, not every 200 ms, and a leader's pulse rides with an append.

## Measured

`experiments/renewals`, for each site and second, tidy / scattered:

| Fleet | Design | Datagrams | Bytes |
|---|---|---|---|
| 200 sites and 20 cells a region | Two relays | 38.8 / 50.3 | 5,392 / 9,424 |
| | **One, on a beat** | 20.9 / 26.4 | 3,064 / 5,170 |
| 60 sites and 12 cells | Two relays | 55.9 / 75.8 | |
| 60 sites and 3 cells | 0.3.0 | 25.9 / 30.9 | |

On the small fleet, with the [successor's election](successor-election.md) in the same commit, the calm went from 43% to 39% busy, and the machines sent
as many packets as 0.3.0 did with a quarter of the cells. We did not measure the beat there by itself.

A relay serves a block of cells. Blocks of 16 spread the work better, but a scattered fleet then sent 2.8 times a tidy one's bytes, against a target of two. They are 32.
That has a price. In 0.3.0 a region's busiest node did about the same work at 400 sites as at 100. With more cells it now grows until a relay has a full block: from 662 to 1,716 datagrams a second, at 8 sites a cell.

## Turned down on paper

| Option | Why not |
|---|---|
| Digests to the leader alone, which forwards them in its appends | The leader dies with its region. Voters would start their count late, which is what overlapping detection and election avoids |
| Slower digests for sessions that only stand by | An heir must have been heard within the last few renewals, and most voters get a digest for some owner anyway |

## What went wrong: lateness fed on itself

Three of five fleet runs then evicted 660 to 3,900 healthy leases, always 4 to 12 s *after* the dark region had returned. We first blamed the repair alone, which copied 61 snapshots in 12 s
and landed three at once on a relay's machine. But the relay's own counters showed the rest: once late, it went from 420 datagrams a second to between 1,000 and 1,900, and stayed at 100%.
Every remedy for a lost packet (a second relay, direct renewals to every voter, a digest at once for each renewal after a gap, clients changing nodes) was also a response to a slow machine, and
each made it slower.

Now each has a budget that does not grow with lateness. A site renews directly with at most two cells at a time. A relay sends an early digest only when it has itself
just regained its voters. A client moves only to a neighbour that has done better than its own node. The [repair](repair.md) is paced as well.
