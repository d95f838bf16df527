# Where a cell is led from

## The problem

A leader counted commands for 5 s. Under 20, it went to the best-ranked voter. Otherwise it moved only to a region that sent over two thirds. So with mixed writers
it [stayed wherever it was](bugs/leader-stays-away-after-return.md), and a writer that paused [moved it ten times a minute](bugs/periodic-writer-swings-leader.md).

## The rule

`internal/core/replica/writers.go` adds up how long the last half minute's commands would take with each voter as leader. The best-ranked voter within a fifth of the least should lead.
Any other may stay until it is a third slower. A leader that hands over passes its counts on, in a heartbeat that 0.7.0 ignores.

| Tried | What happened |
|---|---|
| Comparing each voter with the present leader | Rejected on paper: three voters can pass the lead round for ever. Comparing with the least cannot |
| Always crediting the home region with 30 commands | Ten writes a second from one far region no longer drew the leader within 15 s. Only what the window lacks of 90 is credited now |
| The two marks alone | A writer that worked for 2 s in 20 still moved the leader 7 times in 200 s. No window is long enough for every period, so a second departure within ten minutes needs a gain that lasts for one |
| Leaving at once for any clear gain | An even load moved the leader after 10 s, just as its machine filled, and 43% of calls were late. That now takes a minute too, unless one region sends most commands |
| Any sound voter as a candidate | A stuttering one got the lead back. A starved voter is now passed over |
| Counting a drained site's writers | The leader moved twice, the second time as the region was switched off |

The window cannot be much longer: a job's count must fade within a minute. The counts are of frames and not of writes, so a region that batches well weighs less.

## What it costs

After a heavy writer has gone, the leader stays for about 30 s times the logarithm of how far that outwrote the others. It used to leave a quiet cell within 10 s.
