# One tenant's unread feeds held up another's

Found by an independent model-run test, `cases/feeds/paused-tenant-stalls-others-feeds`.

**Showed.** With 60 unread feeds on a node of 256 MB, the other tenant's changes took up to 54 s.

**Cause.** One large page may overdraw the memory for answers until it is evicted. Waiting feeds then took turns one by one, whoever they belonged to.

**Fix.** Turns are taken at each level of the tree, and an eviction ends the turn. The slowest change now took 4.3 s, the wait for one eviction.

**An idea that lost.** An overdraft for each identity would end the wait, and also the bound on memory.

**Cost.** Each grant looks through all who wait.

**Test.** `TestIdentitiesTakeTurnsHoweverManyOwnersEachHasWaiting`.
