# `TestSearch` depended on a disk that other tests filled with syncs

- **Found by** the developers, running eleven packages' tests at once on seven cores of which over half were taken away.
- **Showed:** the first `Report` of 4,500 hosts ran out of its 14 s. Nothing retired those hosts, so their site stayed flagged and nine more subtests failed.
- **Cause:** the library sends 1,000 hosts at a time, and the node answers each part once the new names are on disk. That is up to twenty syncs in a row.
  The call takes 0.1 to 0.2 s as a rule. With 0.8 s added to each of the node's syncs it took 12.8 s, and was refused. The syncs of the failed run were not timed; the log's own tests took 25 times as long as usual in it.
- **Fix:** that test's cluster keeps its data in memory where there is room. Its calls, limits and assertions are the same.
- **Cost:** `TestSearch` no longer meets a slow disk by chance.

Kestrel is unchanged, since the refusal is true and in time. Sending the parts together would let them share their saves.
