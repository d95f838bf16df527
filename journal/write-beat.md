# Writes on the leader's beat

## The problem

60 nodes with the reference's load for each site used 1.29 cores, and switched context 11,100 times a second: 116 µs for each wake-up. The profile is flat, since every wake-up
starts on cold caches ([calm-cost.md](calm-cost.md)). A site writes every 30 ms, so each write had two wake-ups of its node and one of its leader to itself.

## The design

A leader has a beat of 200 ms with a random phase. Each answer to a frame says how far off the next is. The node takes off its round trip to the leader, and passes the rest on with the
write's result. No clock is shared, and a client that ignores it loses nothing. Periods are 50, 100 and 200 ms, so senders with different ones still meet. The more crowded end chooses.

- Frames are asked for 10 ms before the round. A straggler waits only for the usual window, never for the next beat.
- What the leader held back for its own disk and for the voters with slack leaves with the last beat before it is due. So do its heartbeats.
- A writer that awaits each answer has nothing to gather. Both ends keep to the beat only for a second after two writes have overlapped. The first idea, to wait only
  while a message is in flight, fails once the beat is longer than a round trip: each answer then releases the waiting writes between two beats.

## What says that a machine is busy

The plan was to go by late timers, as all else does. But with many cores a timer is punctual until nearly all are taken, so a beat set by lateness would hold a machine
at the edge of starvation, with nothing left for a failover. The gauge now also takes the share of the node's cores that were at work, once a second. Lateness counts as a full machine, which covers quotas.
The price: a node cannot tell whether the rest is other nodes' work, which the beat lessens, or another program's.

## What it gains

Two clusters of 60 nodes at the same moment on four cores, with the crowding forced, cells of 20, one pair:

| Beat | Nodes, millicores | A leader | A node with no replica | Controllers |
|---|---|---|---|---|
| None | 1,229 | 93 | 14.5 | 320 |
| 200 ms | 780 | 45 | 9.6 | 231 |
