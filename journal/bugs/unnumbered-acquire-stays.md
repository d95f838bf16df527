# An acquire without a request ID outlived its node

- **Found by** an independent model-run test (`cases/history/unnumbered-acquire-stays`).
- **Showed:** its node was killed before it answered, and 16 s later 3 of 3 records were held for a caller that had no ID to cancel.
- **Cause:** the ID and the duty to cancel lived only in that node's memory.
- **Fix:** the cell keeps the duty. The grant is *unanswered* until its first write, or until the node has had a renewal after answering. The session's next opening, on any node, withdraws it: the stream says `REVOKED`, no confirmation counts until that is read, and the node cancels the acquire a TTL and 2 s later. A caller that did get the answer has stopped believing by then.
- **Options that lost:** ending the lease at once could make two believers. Requiring an ID would break the manual's curl steps. Pushing the grant as an event frees nothing, and the node could no longer cancel what a caller may have read there.
- **Left:** an answer that is lost after it has left the node, while renewals go on and the session is not opened again, cannot be told from one that arrived. A caller that needs that must choose its ID.
- **Bugs of the fix,** which an independent model-run test found. The node waited for the new opening's TTL, which could be shorter, and so made two believers (`history/withdrawal-takes-new-ttl`); the cell now names the attachment's.
  A withdrawn lease could still write (`history/withdrawn-lease-still-writes`). An opening that began before its first renewal had no date, so the old one's late acquire stood (`history/late-unnumbered-acquire-stays`).
  [An early renewal](renewed-grant-withdrawn.md) did not count.
- **Cost:** one more log entry for each such acquire, and 8 bytes for each record. A caller that got its answer loses the lease if it opens the session again at once. A carried session declares itself to each of its cells also when it has no prefixes.
- **Test:** `TestANewOpeningWithdrawsOnlyGrantsThatMayNotHaveArrived` in `internal/core/lease`, `TestAnUnnumberedGrantWhoseAnswerMayBeLostDoesNotOutliveItsOpening` in `internal/node/gateway`, and the case.

## What permits left open

Since permits, the record is free after 11.4 s, and not after a TTL and 2 s. Both that and the lost answer were tried again for 0.7.0, and both stay.

| Attempt | Outcome |
|---|---|
| The old wait, now that [sponsors pass on a revocation](revoked-owner-believes-for-a-permit.md) | Built and undone. A node without sponsors that is cut off goes on confirming under its permit. With a TTL of 5 s, a caller that still renewed there had already been confirmed for 0.9 to 1.3 s more when the record was free, in three runs of three. `TestAWithdrawnGrantsRecordIsNotFreeWhileItsFormerNodeConfirms` now forbids it |
| The granting node confirms nothing until the cell knows that the answer has left | Not built. Any other node that the session has used in the last 11 s has a permit too, and knows of no acquire. And a slow acquire would put the session's other leases in doubt |
| To end a grant that is never written, for the sake of lost answers | Not built. A caller may hold a record without writing, and then sends just what one does whose answer was lost. The node already cancels if the call has ended before the answer leaves |

`TestAnUnansweredAcquireStillKeepsItsRecordForAWholePermit` and `TestAnAnswerThatIsLostOnItsWayStillLeavesTheRecordHeld` show the two. A `request_id` avoids both, and all our libraries send one.
