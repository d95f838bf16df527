# A TTL that means what it says

## The problem

With permits, a session's own TTL already decides when its supports are withdrawn. But a dark region takes its cells' leaders along, and the followers waited 1.1 s for them.
With a TTL of 0.8 s on links of 20 ms, the election ended at 0.99 s and the write gap was 1.11 s, in both of two runs.

    kestrel drill region-dark --ttl 800ms --round-trip 20ms

The floor is the TTL, less the 0 to 200 ms since the last renewal, plus two round trips: 0.64 to 0.84 s.

## The options

| Option | Verdict |
|---|---|
| A cell takes its pace from its sessions' shortest TTL | One tenant could make everyone's leaders jumpy |
| Settings for heartbeats, elections and renewals | Most combinations cannot work |
| **One setting, the fleet's TTL, and elections in proportion** | Chosen. Every inequality between the scaled durations still holds if the round trip is short enough, which the setting's check ensures |
| Renewals in proportion too, every 94 ms | Not built. It doubles the commonest message, and *lengthens* the gap by 50 ms on average, since the last renewal is then nearer the fault. At 200 ms an owner still rides out two lost in a row |

Only the durations that lead to an election shrink. Those that allow for disks and starved processes do not, since near regions make neither quicker.
The least setting, 650 ms, is also what lets it change while the fleet runs: a replica that has learnt of it still hears one that has not.

## Results

On a quiet machine, five drills at a time, each with its own cores and all on one disk (`70d3544c` and `661940b4`). None had a false failover or a doubt.

| Fleet | Write gap p99, s |
|---|---|
| Nine sites, 18 runs | Median 0.77, from 0.69. Three were over 0.9: 0.95, 0.99 and 1.04 |
| The same with 1% loss | 0.76, 0.76, 0.76, 0.75, 0.78, 1.05 |
| 60 sites, of which 13,000 records move | 1.04, 1.06, 1.01, 0.88, 0.84, 1.03 |

In every run the values were delivered by 0.83 s. In the slow ones, first writes then took about 0.25 s in place of 0.05. We have not traced that.

The simulator passed 300 further seeds with the setting.

## What we got wrong

The Go library filled in 1.7 s itself, and so did `hold`, so no setting could have reached them. They now send none, and keep what the node answers.
