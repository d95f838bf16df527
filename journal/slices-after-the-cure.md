# The slice, after the cure for the collapse

## The question

One machine shows that [a busy region no longer collapses](one-decision-for-a-node.md). It cannot show what bounds a failover where each site has
a slice of a real machine, packets are dear, and some hosts withhold time. On [the slice](where-the-time-goes.md) of 67 machines, how long is the gap now,
is any healthy lease evicted, and what do the lost cells' voters spend the burst on?
