# A feed from now dropped the first changes of a home that was added later

Found by an independent model-run test, `cases/restore/from-now-feed-skips-new-home`.

**Showed.** While a cell was down the feed reconnected, and gave a new home an empty snapshot.

**Cause.** Each call asked anew for "now" until no home was behind.

**Fix.** The first status lists the homes that existed, and Go and Python resume with that list. A home whose cell is down at the start keeps no history yet, and so begins when it can be read, at its `synced`.

**Cost.** The list travels with each call until the feed has caught up.

**Test.** `TestAFeedLeavesANodeThatCannotReadSomeHomes`.
