# A stall refused a node's few searches

## The problem

In the calm of [one slice](../slices-after-the-cure.md), three queries were refused with "the node has too many searches under way". A site there asks 1.7 a second.

## The cause

We found it by reading. A query that had waited for the search's goroutine for over a second was refused, which is meant for a backlog. A node whose host withholds its time has such a wait with
two queries in its queue. `TestAStallRefusesQueriesOnlyIfManyWait` shows that without the fix. The same message stands for a lack of memory, and we have not shown which the slice met.

## The fix

A late query is refused only if its identity asks for more than its rations, or over 40 others wait behind it.
