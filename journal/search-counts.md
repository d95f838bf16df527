# Counts that are added up in the groups

## The problem

A count sent every matching host to the node that was asked, only so that duplicates could be dropped. Over 45,000 hosts that took 25 ms of the nodes' time, and
300 counts a second [collapsed search](bugs/counts-collapse-search.md). The floor is a scan of one column: 700 blocks of 64 values, about 0.1 ms, and a dozen messages.

A sum cannot be rid of duplicates afterwards. A host can be in two groups, since it lingers after crossing an edge, and at two sites, after it has moved.
[We had concluded](search-placement.md#queries) that no rule could say which group counts it. That is true of any rule that one member applies alone.

## Two groups

| Option | Outcome |
|---|---|
| Add up the settled hosts, and send those that linger as rows | Wrong. The group with the older batch does not know that the host has left, and has it in its sum |
| The group that held the host at an agreed moment, 3 s ago, counts it | Rejected on paper. Every row needs its history, and a host that flaps across the query's own edge is counted a quarter of the time, not half |
| Members keep the last few batches, and all count the same one | Rejected on paper: three times the memory, and they may have no batch in common |
| Send a hash of each host | Exact, but 180 kB for each count, and it still grows with the hosts |
| Count at the porters, which have whole batches | They would have to decode them, and queries would no longer go only to groups that can match |
| **Each group counts the rows in its own ranges, and names the batch of each site.** Where the names differ, that site is fetched again as rows | Chosen |

A porter feeds all groups at one instant, so the names seldom differ. When they do, the second request is to the same members, for a few sites. It costs one more round trip.
The first version could run out of time there, because a member that has just been paused is both late and behind. A late recount now extends the deadline, as a long answer does.
A simulated storm found one more way to count twice. While `sites_per_shard` changes, a member sends rows of sites that other calls have added up. Those are now dropped.

## Two sites

The site that a host left cannot know, and may be dead. So the site that it came to marks it for 10 s, and says when it came. Marked hosts travel as rows.
If any sum has a report from before such a host came, that may be the host's own. The node that was asked then counts again, and names those hosts, so that every member
sends them as rows. If they are over 256, or the second count meets further ones, it asks for all rows as before. No report over 2.2 s old is added up, so a count takes two rounds
only within 2.5 s of an arrival. A fleet that gains several hosts a second will often need the third round, at the old cost. A group of under 128 hosts adds up nothing.

**Our first design left such a host out instead,** since its earlier report would count for it. One simulated storm in 150 showed the flaw: a host whose reports were lost for 5 s
has no earlier one, and was missing from an unflagged count.

We first meant to mark only hosts whose reporter says that it has used another node. A restarted agent says no such thing.

Nodes of 0.7.0 drop the marks, so counts are added up only from format 8 on. Libraries of 0.7.0 count rows themselves, and are still sent them.

## What it gave

Nine nodes with 5,000 hosts each, 80 ms apart, on two or three cores. The query is `cpu < 50%`. Time is that of all nodes, less the 0.3 cores that they use with no query.

| Build | Counts a second | Milliseconds for each, in three runs |
|---|---|---|
| 0.7.0 | 20 | 25, 25, 28 |
| Sums | 300 | 0.93, 0.77, 0.70 |
| Sums | 1,000 | 0.41, 0.46, 0.38 |
| Sums, while hosts flap | 300 | 1.0, in one run |

These are for hosts that stay. What a second or third round costs was not measured.

`count_test.go` counts hosts that flap while members lag, and a host that takes six routes among sites. Each shows wrong counts once its mechanism is taken out.

## Left

`--group-by` and `--sum` still gather rows inside each region. They could use the same names and marks, with a total for each site and key.
