# An audit of copied writes, lossy links, a short TTL and six voters

A model that wrote none of these tested them from outside, on three cores of a crowded machine. It found no lost write, no wrong value and no second believer.

## What the audit could not see

The audit had no way to set six voters or the fleet's TTL. Its loss lasted only for a round, and copies in datagrams begin after some seconds of it. So it has gained `-spread`, `-fleet-ttl` and `-loss`.

Its records are also overwritten many times a second, so a follower that built a wrong entry from an heir's copy would soon be right again.
The case `failover/replicas-agree-after-burst` writes each record once for each grant, breaks the burst, and then reads every replica.
With one bit flipped in each copy after its checksum, it failed in its first round, and named the follower.

| Run | Result |
|---|---|
| That case, over 35 rounds: plain, with 1% loss, with six voters and 0.8 s, and while `admin apply` changed the TTL 67 times | Every replica agreed |
| Five more rounds with the race detector and loss | No race |
| Seed 9101: old and empty disks, power cuts, faults amid failovers | Held |
| Seed 9202: six voters, 1.5% loss throughout | Held |
| Seed 9303: a TTL of 0.8 s, with `hold`, Python and hiccups; eight drills with that TTL | Held |
| Seed 9404: one site in each region, so that neighbours are far | Held |
| Seed 9505: disks and clients of 0.5.0 | Held, once the audit no longer waited for a half-upgraded fleet to be healthy. It did so only with `-bulk` |
| Seed 9808: one-way and TCP cuts beside blips | Held |
| Six voters through `retire-site`, an evacuation, `retire-region` of a dark region, and `recover-cell` with three left | No value lost |
| Seed 9606 | A failover took 16.4 s |

## The miss

    go run ./audit -seed 9606 -rounds 5 -fleet 2,2,2 -pace 100ms -whole -holds -varied -lasting -overlap 1 \
        -faults dark-region,one-way-region,controller,udp-cut -beside stutter,blips

In round 3 the leaders' region was deaf, the third region was cut off for about 0.8 s in every 2.5, and all nodes ran half of the time. So two cells had a majority for only two thirds of it.
Their elections took 6.6 and 7.9 s. They then waited 9.5 and 8.3 s more under a steady leader before they ended the deaf owners.
A guess, not traced: an outage of over 4 s starts `settleTime` anew, and only the time between blips counts as served.

`failover/deaf-region-beside-blips` is a copy of that scene. It took 6.4 to 9.2 s in eight runs, six of them with the stutter, and its elections were quick. 0.5.0 took 9.3 to 10.9 s in three.

## Slow first writes

A near voter is killed in the burst and restarted 2 s later, with 1% loss. In ten rounds all 1,500 first writes were saved within 3.7 s of the restart.
Nodes built with the race detector usually took 2 to 6.5 s, but once 11.6 s and once over 15. Neither was traced.
With seven fleets on the three cores, four such runs had 40 to 99% of their records unwritten after 30 s. Every grant had come in time.
