# The cell holds the fact

Five known issues had one cause: a node or a library imitated something that the cell did not know, or knew and did not say. Each had been patched where it showed, and each patch left a sibling.
A model-made study proposed the rule "the cell holds the fact; nobody repairs an answer afterwards", with a change for each. Two of its changes are built as proposed, one is replaced, and one is rejected.

| Issue | The fact | Who has it now |
|---|---|---|
| Reused token | Whether two acquires are one call | The node, which makes the operation's ID |
| Record changes pools | That a session wants nothing unasked | The cell, from `OpenSession` |
| Second `Acquire` | Who waits, and on what terms | The cell's queue |
| Failback after a failed acquire | Which grant the cancel has recalled | The cancel's answer |
| Narrowed certificate | When the narrowing took effect | The cell's log, as before |

## A reused token

An acquire's one ID did two jobs: it found the receipt, so that the router could resend, and it named the acquire in grants and cancels. The caller chose it, so a later session could choose it again.

| Option | Verdict |
|---|---|
| The node draws the token, and returns a new one to an open that continues nothing (the study's) | Breaks every program that chooses its token and ignores the answer, as the schema allows and several cases do. And a session that is carried before its first cursor looks new, so its cancel would miss its acquire |
| Receipts end with their attachment | A resend that crosses an expiry would apply twice |
| A random ID for each call | Right for clients that follow the rule never to repeat an acquire. One that repeats would create twice, or be told `EXISTS` of its own record |
| **The ID takes in the opening, and the name is a field of its own** | Kept. A write's ID takes in its fence in the same way, so one function does both. No client changes |

A cancel leaves a mark unless its acquire has arrived. It used to look for the receipt under the name, where it would now find a closed session's, and so let its own acquire through.
It now carries the operation's ID under the present opening. Through another opening it finds no receipt and leaves a mark, which is safe.

**What no design can remove.** A mark outlasts its session, since the acquire may still be in a paused node. When that arrives it equals, byte for byte, a new session's acquire with the same token and ID.
So that ID stays refused under that token. The refusal is true, and says why.

## A record that changes pools

`OpenSession` takes `declines`, and the cell declines for such a session wherever a lease ends without a release: an expiry, a close, a forced revoke. A write or `keep_fence` takes a record up, so Go's `Acquire` of a pushed lease now sends that.

- It is done as the session ends, and not when each record is settled, because a deal picks its heirs by the pool first. Only declining sessions pay for the pass over their records.
- The first draft missed the close: the site's only heir is the successor, and took the record into the wrong pool anyway. A stray now has no successor.
- **Not chosen:** that a push never changes the pool of a declining session's record. It is simpler until part of a bundle answers an acquire that is then cancelled. Only the client knows that it has no use for the rest, so `declined` in a release stays too.
- Clients of 0.5.0 and earlier [keep part of the fault](bugs/old-client-changes-records-pool.md).

## A second acquire

The cell always kept a place for each request. It was the Go library that had one claim for each key, and imitated the others: it handed a place from caller to caller, read the record to guess whether it had been deleted, and had a place turned into a request.
All three are deleted. Each call sends its own acquire; the first grant serves all the waiting calls, and the rest cancel.

| Option | Verdict |
|---|---|
| One place, whose terms are amended or which is handed on | Fixes the listed case. The second call still loses its place when the first is turned away by a delete, or is a request that meets another pool |
| The cell drops a session's other places at the grant | If that grant is then cancelled late they are lost, so the cell would have to save and restore them |
| **The other places stay until the library cancels them** | Kept |

Three things had to agree about a lease that two calls share:

- A request must not recall the lease from its own session. Python relies on just that, so it is a flag, `shares_lease`.
- A bundle comes under one ID, that of the session's first place. Otherwise the request's cancel would take the mates away.
- A release or delete waits for the cancels, at most one round trip. Otherwise the cell would grant the record to a place that nobody wants, and a deleted record would exist again.

A session takes at most 16 of a queue's 256 places, since a program of 0.5.0 may have any number of goroutines wait for one key. Further calls wait in the session, and share the lease too.
A call no longer moves up to the place of one that gives up: it stands where it came. A request that gives up now takes its recall back, even while an `Acquire` waits.

## A failback after a failed acquire

The library refused pushes of a key until its cancel was answered. A push that the cell had made before the cancel could arrive after the answer, on the other stream, and was believed until its recall came.

| Option | Verdict |
|---|---|
| Refuse pushes for a while longer | A timer |
| The cancel ends the lease at once | An older client may believe in it |
| The library releases the fence as soon as it hears of it | A push that is later than the library's memory of that would then be believed, with the record gone |
| **The cancel's answer names the fence, and the library refuses that grant whenever it comes** | Kept. The answer is read from the record, so a repeated cancel gives it too |

The cell still makes the grant, as it must: until the cancel, the run equals one in which the acquire succeeded. A read can see it, as it can see the failed acquire's own. The controller never does.

## A narrowed certificate

The study's rule is that a session's prefixes never narrow, and a narrower certificate must open a new session. It is **not built**, because it does not remove the grant.

- A record that is dealt in the instant before the narrower certificate is first used is owed to that heir, and [every correct system grants it](bugs/grant-outside-narrowed-certificate.md).
  Under the study's rule it goes to the old session, which nobody renews any more. Its next owner then waits for a TTL, where today it waits for one release.
- The cell learns of a refusal even later than of a declaration: only from the old session's silence.
- The controller would lose the leases that its new certificate still covers. With the refusal patched into one node, a Go session's lease inside both certificates was in doubt 3 s later in 11 of 11 runs, and
  today it is good in 15 of 15. The libraries of 0.3.0 to 0.5.0 have no way to open a new session by themselves, so such a controller would stay down until it is restarted.
- A node that is carried a session does not know its earlier prefixes. It would have to take the client's word, or ask a cell.

The cell holds this fact already: prefixes change at one entry, nothing outside them is granted after it, and whatever came before is recalled. `TestNoLeaseOutsideASessionsPrefixesBeginsOrStaysUnrecalled` now checks that on random logs.
The node's withholding of the value is no repair of that, but the same check of the caller's certificate that every read has.
To move the entry before the certificate's first use, that use would have to wait for all of a session's cells, and one without a majority would then stop it in the others. So the row has left the known issues, and the promises state the limit.

## Checks

The simulator's controllers now count their requests, take second places, decline, and cancel through other openings. It has two more rules, and three planted bugs that put the old behaviour back; each is caught by its script.
The rule for failed acquires found [another bug](bugs/undone-acquire-keeps-origin.md) in its first 11 seeds.
The rule for pools could at first never fail: it looked for a dead owner's record before its deal, and one entry does both. The planted bug showed that.
The lease core has a property test for each fact, in `facts_test.go`.

It also gave one false alarm, in a seed where a queued acquire moved with its home, was granted unheard, and came back through the pool while its caller still waited.
The simulator's controller took that lease, cancelled its now needless place, and only then had the lease judged, so the acquire counted as failed. The lease is now judged first.
The Go library tells that caller of no failure either: it is given the pushed lease, which its cancel then recalls. `TestAFailbackToACallerWhoStillWaitsIsBelieved` fails with the old order.
