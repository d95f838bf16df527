# Staying up when the machine is full

## The problem

With 1,000 nodes on 32 cores the system did not slow down; it collapsed, and stayed collapsed.
Throughput fell from 30,000 writes a second to nothing while every core was busy, and healthy owners
were evicted. No fence was ever broken. Each collapse turned out to be a different loop in which
lateness creates work. Counting messages by kind found them; profiles, which were flat, did not.

| Loop | How we knew | Fix |
|---|---|---|
| A late answer made each caller ping all five voters, and try each through a *random* neighbour: two new handshakes a time | 300 nodes made 4,600 handshakes a second and 2,000 writes | Ping the slow voter first, then one follower. Detours wait a second and use the same six sites |
| Relays, the busiest small nodes, starved first; every site then renewed directly | 73,000 renewal datagrams a second, 50,000 of them digests split to fit | One datagram for each voter ([renewal-traffic.md](renewal-traffic.md)); keys to the site's own cell agreed in advance |
| Every late command was sent again, and each copy is a log entry | 154 MB/s of requests for 33 MB/s of writes | Only a cell's oldest command is repeated, until a repeat is seen to help |
| When a command's earliest operation timed out, the rest were sent again, once for each | 60 MB/s of requests for 10 MB/s of writes | Operations due within a second of each other end together |
| Pings queue behind a page of grants or a large command, so a busy replica seemed dead and the burst was repeated up to five times | By reading, after a failover on separate machines did not drain. The fix has not been run there | Large requests are repeated early only if the other replicas also miss that one |
| Nothing made callers slow down | Latency grew to the 14 s deadline | Commands are spaced by two thirds of how overdue the oldest is, so a slow cell gets fewer and fuller ones |

## What failed

Giving a silent leader 1.5 s rather than 0.3 s before going round it also cut the copies, but a fault
test requires a broken link to the leader to be passed within a second. We took the change back.

## What is the drill's doing and not the system's

Two changes make the drill gentler, and the reference figures depend on them.

- Its set-up starts three controllers at a time in each load process. A start costs a node about 40
  handshakes, which is nothing on its own machine and ten seconds of this one for a thousand at once.
  The drill therefore no longer tests a start-up stampede.
- The kernel gives each process the same share, so a voter that does ten times the work starves
  first. The drill raises the priority of its load processes and, on a crowded machine, lowers that of
  nodes without a replica.

The fixes for timeouts and for spacing and the priorities went in together. Before them the reference run collapsed
when the dark region returned, three times out of three; we have not shown that the fixes alone are
enough, and together they are not reliably enough either. With both, the run passed once on our own
machine (gap p99 6.1 s) and failed once (8,278 false failovers). On fresh virtual machines it gave no
verdict in six runs of six. In the three of `501c0ef` whose output we kept, healthy owners were evicted
during the set-up or the calm, and the evictions then fed themselves: each moves 650 records with their
values, and one run had moved 1.7 million. That is the next loop to break.

## What remains

Renewals share a process, and on a crowded machine one thread, with data. A voter or relay that gets a
few percent of a core is late whatever it does first, and after 1.7 s that is an eviction.

Two ideas are untried. Half of a region's cells could name the *second* backup as successor, which
would halve the burst on each at no cost in write latency. And a voter that knows that it is running
late could stop counting silence, as one with a stalled disk does.
