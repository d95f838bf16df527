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
