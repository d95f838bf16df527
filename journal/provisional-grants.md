# A grant is provisional until it is accepted

## The problem

A grant changes a record's pool, label, origin and lot. Up to 0.7.0 three mechanisms took that back, each with its own copy of what had been there:
`before` for a cancel, `unheard` for a dead waiter or addressee, and `formerPool` for a decline. Each was one level deep, and none knew which records had come together.
So five helpers guessed at that from labels and pools, and each fix bred another case:

| Fault | Why |
|---|---|
| [A late cancel left its caller's pool](bugs/late-cancel-leaves-callers-pool.md) | The next grant overwrote the one copy |
| [A dead addressee split a bundle](bugs/dead-addressee-mixes-bundles.md), or [gave a requester two](bugs/dead-addressee-gives-requester-other-bundle.md) | Records were matched by label |
| [A failed request recalled earlier leases](bugs/failed-acquire-ends-anothers-lease.md) | The same |
| [A sidecar's failed caller became the owner](bugs/failed-acquire-returns-after-sidecar-restart.md) | An heir kept what it owed to a cancelled acquire |

## What no design can do

The cell cannot tell a caller that never got its grant from one that got it and died before its word arrived. The first must leave no trace, and the second must fail over within 15 s.

| Option | Why it lost |
|---|---|
| The call returns only once the cell has its acceptance | A round trip before the first write, and the answer to that can be lost in its turn |
| An acceptance is sent beside the first write, and a grant without one is undone at expiry | An owner that is cut off just after its acquire would have no heir. It costs an entry for each record that is never written, and libraries of 0.7.0 send none |
| Keep the three mechanisms, and add a second level and a lot's name to each | It cures today's list, and leaves the pairs of mechanisms that bred it |

Those were judged on paper. So a grant has three outcomes and not two, and the third must stay open to correction.

## The rule

A grant takes effect at once, and the record keeps a list of the grants that nobody has accepted, each with what it overwrote.

| Event | The grant is |
|---|---|
| Its owner writes, or keeps the lease | Accepted. That needs no message of its own |
| A grant that came unasked is heard of, and its lease ends with no decline | Accepted |
| A cancel, a decline, or the end of a lease of which the controller never heard | Rejected |
| An acquire's lease ends in any other way | Still provisional. The record fails over, and later grants lie on top |

To reject a grant, each thing that it overwrote goes to the next grant that overwrote it again, or else back to the record. So the order of rejections does not matter.
To accept one strikes those things from all earlier grants. An owner of no pool does not vouch for a pool.

- **Lots.** Grants that were made in one step carry its range of fences, and keep or lose their pool and lot together. Each acquire decides about its own label and origin.
- **Holders.** Whoever holds a record only through a rejected grant's pool or origin is recalled. An owner knows its record's label, so that and the lot go back as the record leaves.
- **Libraries.** A session does not accept a grant that it may owe to a failed acquire. A reopened one is given the receipts that are still to be cancelled, and gives back unasked grants of those records, and of any bundle in their homes.
  After the cancel it reads the record's fence, and shuns all up to that, since a recalled grant may still be on its way. Python and Java get this from the sidecar, and neither they nor the API changed.
- **Memory.** An acquire of a free record is one bit, as before. An heir of the record's own pool overwrites nothing, and keeps nothing. A list holds eight grants, and the oldest then [hands what it overwrote to the others](bugs/written-before-its-cancel.md).
- **Formats.** The first entry of format 8 turns the three old forms into lists, as does a home's arrival. The old code cannot go while logs of 0.7.0 are read: it is in `cancel070.go` and `pushed070.go`,
  and `TestEntriesOf070KeepTheirMeaning` replays 16,000 random entries that the code of 0.7.0 has answered.

`voided.go` and `unanswered.go` stay. They are about requests, not grants: one stops an acquire that its cancel has overtaken, and the other cancels for a caller that has no request ID.

## Heirs

This part is a design, and is not built. It is for passing what a slow heir has not yet been shown to another. [A window in the cell](paced-dealing.md) was built instead.

An inherited grant overwrites nothing, so its rejection is only the end of the lease, and the next deal gives the record a new fence. What is needed is proof that the first heir never believed.
Only its library can give that. A node cannot, since the session may have moved and be reading the same stream through another.

1. The library has applied a cell's stream up to position p, which is never within a lot, and knows from a confirmation that it reaches q.
2. It notes that it takes no new lease from p to q, and then sends one operation: the attachment, p and q.
3. The cell rejects the grants in that range that are inherited, unwritten, and neither recalled nor repeated. A recall or a move gives an old lease a new position, so those may have been shown.
   A session's records are ordered by position, and deals can take them a batch at a time, as they take an ended session's.

That is one entry for each heir and cell, and nothing for each record. If the operation is lost the library repeats it, and if the heir is too slow even for that it expires.
A window that the cell enforces would need no word from the heir, but costs an entry and a round trip for each window in every failover.

## What the tests found

`TestAcquiresThatAreAllCancelledLeaveNoTrace` lets five controllers acquire, label, request, inherit and die, across restarts and moves. It cancels all their acquires in a random order, and demands the records' first state.
The first version passed every scripted test of 0.7.0, and failed this one in these ways:

- A record that waited for its mates was acquired directly, and forgot the lot that it was to rejoin.
- A second rejection did not correct the lot that the first had sent the record back to.
- A lot counted as handed over, and so beyond a cancel, if any of it had come unasked. Only a change of pools makes it so.
- A record that a rejection had freed forgot its earlier grants.
- A cancel missed a mate that had lost its label, and a second grant to the same request.

`TestEachEventIsOneChange` then found a deleted record in the index of acquires. No model was written for Spin: all of the cell's steps are in one log, and the library's one race is in a test that holds the cancel in a proxy.

## What it costs

`BenchmarkGrants` applies the same entries in both formats, for 1,024 records, with their creation. These are milliseconds on shared cores.

| | Format 7 | First version | Format 8 |
|---|---|---|---|
| New records are acquired and written | 9 | 10 | 9 |
| A bundle is requested from another pool, and written | 10 | 935 | 14 |
| That request is cancelled | 36 | 534 | 24 |
| Its caller dies unheard | 10 | 676 | 16 |

A deal and its first writes allocate as before (`BenchmarkBurstDeals` and `BenchmarkBurstWrites`), and their times differ by less than the noise.

In the first version each record of a lot went through all the others. No test noticed, since none has so large a bundle with provisional grants.

## What is left

- A record that an acquire created stays, empty and with no owner.
- If a lot is returned to its owner after a withdrawn request, a record that had joined it as an inheritance loses its failback. The property test leaves such runs out.
- The fence that is read after a cancel covers only the record that the acquire named, and so its lot. By reading, a mate that was dealt apart from it, and whose grant takes longer than the cancel and that read, is shown before its recall.
- A library of 0.5.0 or earlier [declines too late](bugs/old-client-changes-records-pool.md), and an acquire without an ID [can keep its record](bugs/unnumbered-acquire-stays.md).
- Until format 8 is on, an heir still keeps a record that was in no other pool, so a sidecar's failed caller can be dealt it again.
