# Placing voters

## The problem

A group inside one region dies with the leases that it should move, so each has five voters over
at least three regions. Which regions decides two latencies: of every write, and of every step of a
failover, when the survivors talk only to each other.

## Which backups

`go run ./experiments/backups MAP.csv` draws 200 fleets from a measured map and works out the round
trip of a commit for every home region. The map was 19 AWS regions in June 2020, from the
`latency_aws` folder of vitorenesduarte/fantoch. Figures are mean / p90 / max in ms, computed from
the map and not measured on a cluster.

| Regions | Rule | Spread | Healthy | Home lost |
|---|---|---|---|---|
| 5 | The two nearest to home | 2-2-1 | 74 / 150 / 299 | 97 / 204 / 357 |
| 5 | **Best pair** | **2-2-1** or 1-2-2 | 76 / 155 / 299 | 73 / 145 / 220 |
| 5 | Best pair | 1-1-1-1-1 | 123 / 202 / 357 | 136 / 204 / 315 |
| 8 | The two nearest to home | 2-2-1 | 57 / 127 / 223 | 75 / 162 / 288 |
| 8 | **Best pair** | **2-2-1** or 1-2-2 | 59 / 138 / 223 | 51 / 106 / 202 |
| 8 | Best pair | 1-1-1-1-1 | 93 / 177 / 279 | 90 / 152 / 253 |
| 19 | The two nearest to home | 2-2-1 | 35 / 113 / 142 | 36 / 91 / 98 |
| 19 | **Best pair** | **2-2-1** or 1-2-2 | 35 / 113 / 142 | 30 / 77 / 91 |
| 19 | Best pair | 1-1-1-1-1 | 51 / 123 / 147 | 50 / 98 / 126 |

The two nearest regions often lie on opposite sides of home. The best pair minimises
4 × (home to first) + (home to second) + 2 × (first to second); the weights were chosen once and
not tuned. It costs a write 2 ms on average and takes a quarter to a third off each round trip of a
failover in a small fleet.

## Which spread

Five regions cost every write 45 to 65% more, for one voter of slack that repair restores within a
minute anyway. 1-2-2 is as fast as 2-2-1 and keeps a voter to spare after the home region is lost,
but has none after the loss of either backup, and when its one home site dies the leader leaves the
region. Sites die far more often than regions, so 2-2-1 is the default.

Four voters never help: 2-1-1 loses its majority with one region. Where five do not fit, there are three.

## One function, no stored preference

Founding, repair, draining, a new region and the return of an old one all call `Planner.Voters`:
rank the regions without regard to which are up, fill the spread from usable sites, keep current
voters where they fit. A stored list of preferred sites would have needed its own rules for each
change of topology. The price is that a returning region gets its seats back on its least loaded
sites, not on the same ones.

## Keeping heavy roles apart

Search's members were chosen by a hash that knew nothing of voters or relays. With a quarter of all sites voting, about as many
members also voted, and we suspected those of the last evictions on a full machine ([overload.md](overload.md)).

Voters move, and other regions' nodes must find a shard's members without asking. So search cannot avoid voters, and the order is the
reverse: renewals choose first, search's members avoid them, search's relays avoid both, and the planner avoids all three.

| Option | Why not |
|---|---|
| Give out all roles from the end of the region's list | One appended site shifts every role, and the newest sites may not be running. Small regions keep their last two relays, as old nodes expect. A newly named relay displaces none until it answers |
| One ranking by hash, cut into roles | A new site that ranks high shifts all behind it. A draw for each seat changes about one |
| Choose search's members afresh | Old and new nodes would share no member. As it is, a shard keeps its sites and skips only members that carry renewals. With half of 120 nodes on 0.2.0, no answer was flagged |
| Forbid voters on search's sites | A small or crowded region would stack replicas instead. A role counts as two replicas, so a voter moves only to an empty site |

The price is that an upgraded fleet moves the voters that sit on such sites, once. We have not measured the gain on a full machine.

## Founding from a file

Founders must agree on the first voters. Computing them on each node ties that agreement to an
unedited topology file and to one release's algorithm, and took about 80 ms a node at 3,000 sites
(`BenchmarkGenesis`, first version). `init` instead writes the first maps once. Loading them takes
under 8 ms (`BenchmarkStart`, on a busy machine).
