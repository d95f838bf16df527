# A query that leaves out a site lacks one that was added beyond a split, with no flag

- **Found by** an independent model-run test (`cases/search/split-hides-site-from-exclusion`).
- **Showed:** in [the split that hides an added site](split-hides-added-site.md), 10 of 10 answers to `site != r0-s0` in its region were empty and not flagged. 0.6.0 fails too.
- **Breaks:** a result that a partition cuts short is flagged.
- **Cause:** `Layout.Scope` and `Shard.Matching` in `core/search/groups` skip a region in which no known site can match. So nobody looks at its first site's word that the quorum is silent.
- **Fix:** a region is searched if a site that the query does not name could match. Its first site's silence then flags it, even if the query leaves that site out.
- **Cost:** `site != NAME` no longer clears the flag of a region's dead first site. Naming the wanted sites does.
- **Test:** the case.
