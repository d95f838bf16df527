# Finding a leader that gives no reset

## The problem

A dark region closes no connections. A node learns that its leader is gone only from silence, and
silence also means a slow disk, a cold connection or overload. Meanwhile the caller must be told
`refused` only when no copy of its request can ever apply.

## Ping, do not hedge

The usual answer is to send a copy to another replica after a delay. It was rejected by reasoning,
not measured, for two reasons. Under overload every request is late, so hedging multiplies the load
that caused it. And each copy sent to a dead site is an attempt that may apply, which turns what
could have been `refused` into `unknown`.

So lateness sends only pings, one round for the whole group. A command moves when its replica ignores
a ping, when a reply names a newer term, or after 1.5 s in case a connection broke. An heir never
waits for any of this: the reply that brings its grant also names the new leader.

Operations need a recent log index anyway, so a cell that has been quiet for 5 s is pinged first. A
cell with no leader is then sent nothing, and the failure is a plain refusal.

## Sending a lease's writes again

Pipelined writes name their predecessor, and the cell answers `EARLY` to one that overtakes it. At
first each such write backed off and looked for its home by itself. With a write every 2 ms across a
move of the home, successive writes alternated between the old and the new cell out of step, and a
test failed in three runs out of three: some were refused after 3 s of `EARLY`.

Now the lowest write of a lease that must be sent again holds back all that depend on it. When it
ends they leave together, in order. That costs one round trip, and the test has not failed since.
The order is that of sequence numbers, not of arrival, because a client's retry of an early write
arrives after its successors.

## When a redirect clears the past

`WRONG_CELL` from a cell that has given the home away proves that no earlier attempt applied there,
but only if the cell still has its receipts. The cell at first redirected before it checked that, so
a node paused for long enough could have applied a write a second time in the new cell. This was found by
reading; the cell now says `TOO_OLD` first.

A *frozen* home proves less: it may thaw, and a late attempt may then apply. A write with a sequence
goes on to the new cell marked as a retry. A write without one, an acquire or a revoke stays with
the old cell until that says the home has moved.

## One timer

A goroutine and a timer for each write would be most of a small node's work. The caller has one
timer, set to the earliest thing due and never sooner than 20 ms, and a session has none: its upkeep
runs when its controller renews. That also means that a hung controller attaches nowhere.

## The new leader that looked unfit

A follower that had passed a command to a leader that then died answers `UNAVAILABLE` once the next
term begins. The caller took that as a reason to avoid it, although it was often the new leader
itself. In `site-dies` (30 sites, 1,000 writes/s of 32 bytes, a busy machine) the longest stall
beyond the election fell from 0.61 s in one run to 0.44 s in each of two. Sending every command of an
old term again at once, even to the same site, changed nothing with 1 KiB values (0.70 s both ways,
three runs each) and was dropped.

## The node must not give leases up

The node at first cancelled every acquire whose outcome it did not learn. A contention test then
showed two controllers believing in one record: the first had had its grant as an event. The fence
held, but the belief was wrong. The rule now is that the node ends nothing that a client may believe
in. It cancels only an acquire whose ID it chose, which may not queue; and when a session has missed
too many notices, it waits out the TTL before it detaches.

## A lost command is not a slow cell

A test that drops a quarter of one node's messages failed once in 240 runs, with none of its 150 writes acknowledged. We
blamed the back-off of resends. A trace showed another cause. Commands are spaced by how overdue the oldest is, so after a
few losses the writes gathered in a handful of large commands, and losing those lost everything.

Dropping exactly every fourth message did not take the luck out: the worst run still had 4 acknowledgements. So the test
stayed as it was, and the spacing now ignores a command that a later one has overtaken. A slow cell answers in order,
and is treated as before. Acknowledged writes of 150, on a busy machine:

| | Runs | Fewest | Tenth percentile | Median |
|---|---|---|---|---|
| Before | 460 | 3 | 38 | 76 |
| After | 490 | 13 | 56 | 77 |

Some chance remains. An unanswered ping is repeated only after a second, because a real connection loses none alone, so
the test fails if about twelve in a row go unanswered.
