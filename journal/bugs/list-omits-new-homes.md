# A list through a node without UDP left out a new home

Found by an independent model-run test, `cases/history/list-omits-new-homes`.

**Showed.** It printed nothing and exited 0, while a `get` through the same node found the record.

**Cause.** The homes came from the cached maps.

**Fix.** As for [the stale list](stale-list.md).

**Cost.** As there.

**Test.** `TestAStaleNodeFindsEveryHomeOrRefuses`.
