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

The last two fixes above and the priorities went in together. Before them the reference run collapsed
when the dark region returned, three times out of three; we have not shown that the fixes alone are
enough. Three later runs on a fresh virtual machine (`444f767`) gave no verdict within 130 s, for a
cause that we did not capture.

## What remains

Renewals share a process, and on a crowded machine one thread, with data. A voter or relay that gets a
few percent of a core is late whatever it does first, and after 1.7 s that is an eviction.
