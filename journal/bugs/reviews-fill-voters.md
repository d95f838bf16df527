# Reviews of permits filled the voters

## The problem

In a fleet with ten controllers at each site, reviews of permits took 26 of the 43 cores that cells used in one profile. Each read all of a cell's sessions, and each withdrawal or end of a permit asked for another.
So their cost grew with the square of the sessions, just when many were late.

## The fix

A review skips the permits of a session that nobody misses and whose touch is not due. It is followed by a rest of 10 µs for each session, up to 50 ms, which bounds its share of a core.
An expiry may so come 1 ms later in a cell of 100 sessions.

A heap of deadlines would need no rest. But whether a cell is behind depends on all its sessions, and each of the rules that move a deadline would have to keep the heap right.
The gain has not been measured by itself.
