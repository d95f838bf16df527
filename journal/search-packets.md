# Where search's messages go

## The problem

Search is a fifth of the nodes' time in the calm fleet of 3,000 sites. We wanted to remove or join the messages that no promise needs. **Few are of that kind, and none was removed.**

## The count

Messages between nodes each second, simulated with 5,000 queries a second, one seed. TCP adds an acknowledgement to most exchanges, which is not counted.

    go test ./internal/lab/searchsim -run Hypervisors -v -fleet -queries 5000 -for 5s [-shard 500]

| Kind | Shards of up to 256 sites | Of up to 500 | Needed for |
|---|---|---|---|
| Pulls of groups, and all answers | 55,600 | 33,800 | Completeness |
| Questions to timekeepers, and replies | 9,500 | 9,500 | Ages |
| Timekeepers' questions to other regions, and replies | 4,100 | 4,000 | Ages |
| Batches: to porters, to members, among members | 5,300 | 5,200 | Ages |
| Requests to relays | 650 | 650 | Few connections between regions |
| Receipts of porters and members | 2,000 | 1,500 | Replacing a dead one before its sites lapse |
| A relay's word that it is working | 650 | 650 | Replacing a dead one in time |
| Sizes of far sites, digests and heartbeats | 1,050 | 570 | The census, repair, and the time in a region that nobody asks |
| **All** | **78,900** | **55,900** | |

Reports are 7% of it. The query in seven that needs every region makes most of the pulls, because it asks two or three groups in each of 15 shards.
The last three rows serve no promise directly. Together they are 5%, and each keeps answers from being flagged after a fault.

## What would cut it

| Option | Gain | Why not yet |
|---|---|---|
| One shard for each region | 29%, simulated | A member then holds twice the hosts. By our estimate that is at the limit of a node of 256 MB, so as a new default it could flag a fleet for good. `search.sites_per_shard` sets it today. The default needs shards that follow hosts and memory, not sites |
| A relay holds its pulls of near regions while the query waits for the farthest anyway, and joins them | On paper 9%, or 25% with three relays in place of twelve | It uses up the time for a second try, and three relays would be the busiest nodes of their region |
| Questions for the time as datagrams | On paper two acknowledgements for each query | A lost one makes the node dial every region |

## The scan

A profile of that simulation with 150,000 hosts put three fifths of the time spent on messages in scans, nearly all of it waiting for memory. A site has about 20 hosts in a group,
and reaching their values takes four loads in a row. A scan now loads the blocks of 16 sites at once, so that the waits overlap.

`BenchmarkColdScan`: microseconds for a group of 225 sites and 4,500 hosts, three runs in turn on one core.

| Query | Before | After |
|---|---|---|
| With a limit of 100 | 145, 120, 128 | 84, 69, 68 |
| Three conditions, few matches | 182, 182, 170 | 92, 70, 74 |
| Ordered | 277, 263, 246 | 167, 127, 132 |

This is with nothing in the cache. What it gains on a real fleet has not been measured.
