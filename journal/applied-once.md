# Applying an operation once, and knowing when it never will

## The problem

A dead leader gives no reset, so callers must resend operations whose fate they do not know. Two
things then go wrong. A repeat may apply twice. Worse, a repeat may be *refused* although the first
attempt applied: the write went through, the lease then moved, and the retry is told "fenced".

## Options

These were compared by argument, not built.

| Option | What it leaves open |
|---|---|
| A sequence number on each lease, and nothing else | Writes by a bare fence, releases and acquires have none. The outcome is gone once the lease or the record is |
| Never resend an operation that may have applied | Every leader change turns into a burst of unknown outcomes |
| A table of callers and their open requests | Callers are nodes, so it does not cover a client that changes node, and it needs its own expiry |
| Receipts by operation ID, dropped by age | A clock decides safety: a repeat from a paused process applies twice |
| **Receipts by operation ID, with a horizon in log indexes** | Chosen |

Each operation carries a log index that its sender had seen before the first attempt. A cell keeps
its last 32,768 results. If it has dropped any since that index it cannot know, and says so instead
of applying or refusing. Sequence numbers remain for ordering pipelined writes, and let such a write
apply even past the horizon, which keeps a large burst from chasing it.

## What we got wrong

The first version answered "this home has moved" before it looked at the horizon. The caller takes
that answer as proof that no attempt applied in the old cell, and would have applied it again in the
new one. It was found by reading the caller's assumptions against the cell, before any test ran.

One step further helps at every election: a proposal names the term that it was made in and counts
only in that term. A replica that applies an entry of a later term therefore knows that its older
proposals are lost, and refuses them outright rather than leave them unknown.
