# A starved node on a full machine

## The problem

With permits and the write beat, `squeeze` stayed collapsed: 0 to 2% of writes were saved 10 to 20 s after it, in three runs of three. It fills whatever time a
cheaper calm frees, so more of what remains is fixed cost. Other work loaded the machine throughout this page, and **its noise is as large as most steps**.

A leader then got 1.5% of a core where it needs 4 to 5, and its replica a tenth of that. Plain nodes rose from 0.9 to 1.2%. The largest rise was handshakes between nodes.

## The rule

A node that is starved while its machine is over 90% busy is *swamped*. Whatever it starts makes its neighbours late, and no other node there could do better.

| Step, each with those above | % saved in each 5 s after the squeeze |
|---|---|
| It tells no client to look elsewhere, and makes a remedy only each 20 s. Clients double their pause after each fruitless visit to a neighbour | 101, 175, 122, 118, but **six evictions** |
| Its cell does not count as serving, under a starved leader | 1, 8, 21, 89. Another: 0, 10 |
| It opens no connection for search | 0, 1, 9, 40 |
| It takes no guest | 61, 148, 100 |

The evictions were mostly proposed by followers. Their leader committed, but slowly, and we infer that touches waited at it until the permits ran out. No later run had one.
The price: while voters are swamped [and see touches late](asking-once.md#the-excuse-for-swamped-cells-stays), an owner that renews and cannot write is not ended. One that its sponsors miss still is.

During the squeeze 2 to 12% is saved, against a target of 25%. The load and the router take 40% of what is left, and plain nodes nearly all the rest.
With a fifth taken, 89% was saved with the write beat, and 51% before it, one run each.

## It is not cured

[A later page](asking-once.md) has the causes. With all four steps, `squeeze` saved 100, 100, 100, **20 and 17%** afterwards in five runs in a row, with no eviction.

The reference drill on a quiet machine, in turn, stopped after 105 s. Only one run reached its verdict, so these are records inherited beyond the 130,000 that were due.

| Build | Wrongly moved | Heirs had written all after |
|---|---|---|
| `c0820b05`, without these rules | Spoilt; 5,191; 984 | -; 3.5 s; 3.6 s |
| `ea83d3ed` | 9,100; 7,150; 0 | 10.6 s; 4.0 s; 4.0 s |

Of the 7,150, 5,850 moved during the failover and not after the return. A visit is what keeps a silent node's session, and refusing guests may have cost those.
So a node now refuses them only while it stalls for over half a default TTL. With that `squeeze` saved 93, 100 and **70%**, and the reference has not been run. The 10.6 s was not traced: the host withheld some time,
and a cell that does not count as serving could also cause it.

## What failed

Leaders took a niceness of -8 on a crowded machine. They got twice the time, and followers less. Three runs gave 0, 0, 1, 1; then 1, 4, 31, 77; then 12, 55, 36.
Two more did not serve their load before the squeeze. `experiments/leader-priority.patch` has it.

Search's gossip keeps its own measure of lateness. On the common gauge it made 2,045 links in `TestLatenessDoesNotFeedItself`, where 2,014 are allowed.

## In the simulator

`sim/processor.go` has nodes take turns on one processor. Eighteen fill it to 85%, and lose half of it for 15 s. From 10 to 20 s after that, three seeds served 100% of their calls.
With every gauge switched off they served none. A run takes half a second.

## Late reads

A read that has used half of its time still goes to a second node, since the first may hang. But only four of a client's do so at once, until that node has answered one.
