# A lagging voter was taken for a forked one

- **Found by** the developers, in the logs of a `memory-cap` drill that failed on a busy machine.
- **Showed:** with no vouch and no bad disk, a voter that was far behind set its replica aside as forked. Its cell had had 24 terms.
- **Cause:** a replica keeps old entries on disk for a lagging peer. If that peer was not awaited for a moment and then was again, the log gave those entries the term of a later one. The leader then took the peer's true term for another history.
  We found this by reading, and a unit test shows the wrong terms. The drill's logs do not say which comparison failed, so that it was this one is inferred. [Another bug](replaced-entries-read-back.md) later showed in the same way.
- **Fix:** the log remembers where each term ends, for as long as the disk keeps its entries.
- **Cost:** 24 bytes for each such term.
- **Test:** `TestEntriesThatAreAwaitedAgainHaveTheirOwnTerms`.
