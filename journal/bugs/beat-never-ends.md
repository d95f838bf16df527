# The write beat outlasted the crowding

## The problem

At [3,000 sites](../fleets-with-permits.md) a calm write took 47 ms more than 0.5.0's, on machines whose nodes used a quarter of the cores. The beat should have been off. In a later run it was.

## The cause

We found it by reading, while looking for needless wake-ups. A node's streams read the machine's crowding only when their timer fired. On a crowded machine they look for
late answers whenever they are awake anyway, so that the timer need not fire. So a node that was once crowded, as while a fleet acquires its records, kept its beat for as long as writes came steadily.

`TestTheBeatEndsWithTheCrowding` shows that without the fix. We have not shown that this is what the fleet met.

## The fix

The streams read the gauge with every change, which costs a lock and a reading of the clock.
