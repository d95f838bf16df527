# A quarter of the grown fleet

## The question

The slice passes and [the grown fleet does not](new-layout-on-real-machines.md). The slice has four regions at one round trip, and loses a seventh of itself, so it shows neither the uneven calm nor a burst that few machines must carry.
A quarter of the grown fleet has both: its eight regions and their round trips, on 126 machines of two cores. It costs a quarter as much, so it can be run often enough to follow the bottleneck.

1. What fills a machine in the calm, by process and by kind of message?
2. What starts the hand-overs, copies and doubts of a busy calm?
3. What do a witness, an even layout and the changes to the burst gain?

The quarter then turned out a quarter less busy than the whole, with the same load on each machine. Above 256 machines these tunnels also go cold. So a fourth question needs 264 machines, or 53% of the fleet:

4. What part of the calm grows with the fleet, and does the new build pass where links go cold?
