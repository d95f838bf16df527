# What search costs, and porters

## The problem

Search shares its nodes with ownership. The first version had each site hand every group's batch straight to a
member, as simple as the design can be. We expected scanning to be its cost. On 210 node processes with 10,500
hosts and 357 queries a second, a fifth of the reference, it took 2.5 cores beyond the same cluster without
search. The profile of all nodes put scanning at 3% of their CPU and the search goroutine at 17%. Most was
system calls and waking processes, on a virtual machine.

So the unit of cost is the message, and two thirds of them were batches of about a dozen rows and their receipts.

## Options

Messages a second in the simulator, for 1,000 sites, 50,000 hosts and 1,700 queries a second:

| Option | Messages/s | MB/s | Age p99 | Busiest node |
|---|---|---|---|---|
| Sites send to members | 32,100 | 29 | 2.12 s | 324 kB/s |
| Through porters, gossip every 300 ms | 15,700 | 35 | 2.34 s | 314 kB/s |
| Through porters, gossip every 200 ms (chosen) | 16,600 | 35 | 2.26 s | 346 kB/s |

A porter takes a site's ten batches in one message, and passes a group's batches from many sites on in another.
The first row's code is the parent of the commit "Send batches through porters".

Gossip every 300 ms was our first choice. One simulated seed in 600 then showed a healthy fleet handing a far
asker a report just over 3 s old, which flags a query that asks for 3 s. It was not worth 900 messages.

## What porters broke

Sending batches to members had told every site which members were dead. Without that, the first query
after a group's three members died spent 600 ms finding out, and came back flagged. A porter's receipt now
names the members that it finds silent. The site does not believe it, but probes them itself, so one sick
porter cannot have healthy members shunned.

## When the CPU runs out

We assumed that queues and connections of its own would keep search from delaying a renewal. That holds only
while there is CPU for both. Every run below shared its cores with other work, so they show how things
fail, not where the limit is.

| Run | Rationing | Outcome |
|---|---|---|
| 500 nodes, 150,000 hosts, 5,000 queries/s, 24 cores | None | Most leases in doubt, about 1,000 records moved; stopped without a verdict |
| 120 nodes, 20,000 hosts, a flood of 6,000 queries/s, 8 cores | None | 256 false failovers, some before the flood |
| The same | From 15 to 60 ms of the asker's own lateness | 466 false failovers, and one unflagged answer that lacked a site |
| The same | That of its members too | 207 false failovers |
| The same, on another 8 cores | From 8 to 25 ms, leaving out timers that were due at once (chosen) | No doubt and no failover; half the flood refused |
| 150 nodes, 150,000 hosts, 5,000 queries/s, 30 cores | Chosen | Leases lost throughout; stopped without a verdict |
| The same with a tenth of the records and a fifth of the writes; the nodes got under 6 cores | Chosen | No failover; most queries refused or flagged |
| 500 nodes, 150,000 hosts, 5,000 queries/s, 32 quiet cores, nodes without a replica at a low priority (3 runs) | Chosen | 2,319 to 3,453 records moved falsely; half the queries refused. The low priority starved the nodes with search roles, so drills with search no longer set it |
| The same at equal priority, 32 cores shared with a background job | Chosen | No failover; 4,896 queries/s answered and 454 refused |
| The same | From 20 to 45 ms | No failover; 59 refused. Not kept: it still fails, and higher thresholds lost leases above |

A node measures how late its timers run, and rations a share of queries to four a second. Askers mostly sleep and
may run on time, so members tell them of their own lateness. The floor keeps the reference workload, under two
queries per node and second, from being refused on a busy machine. Reports cannot be rationed without hiding hosts.

The unflagged answer was a real hole. That site's reports were being made but had not reached its node for over
2.5 s, so it took its hosts for dead and vouched for an empty batch. [search-ages.md](search-ages.md) has the fix.
