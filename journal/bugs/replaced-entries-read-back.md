# A voter that was catching up applied entries that were never committed

- **Found by** the developers, with the drill `memory-cap` and a build that logged each follower's progress.
- **Showed:** two restarted voters each copied 300 MB and began on the log. Both stopped where a term had ended, said "the group has lost writes that this replica had applied", and copied it all again.
  The leader's disk had entries 3,256 to 3,316 of term 8, which terms 9 and 10 had replaced. One voter took entries up to 3,282, and the other up to 3,256.
- **Cause:** a leader reads old entries back from its disk for a lagging peer. The disk returns the rest of a file's entries of that term, replaced or not. The log cut its answer at the term's true end, but kept the rest, and served the next request from that by index alone.
  The follower cannot tell: those entries do follow its last, and the commit index is far beyond them.
- **In 0.5.0 and 0.6.0,** which have the same code and look for no forks, such a voter would refuse all further entries until it needed a snapshot. If the replaced entries came in one append with the true ones after them, it would go on with other records than its group's. We reasoned this and did not run it.
  The digests of format 7 begin at the upgrade, so they do not find such a replica.
- **Fix:** what was read counts only for the term that it was read for.
- **Cost:** one more read of a file where a term ends.
- **Why the simulator missed it:** its disk forgot an entry as soon as that was replaced.
- **Test:** `TestEntriesThatWereReplacedAreNotReadBack`.
