# Made-up moving homes exhausted a node

**Found by** an independent model-run test (`cases/clients/moving-homes-kill-node`).

**Showed:** sessions that each named 4,096 moving homes took a node of 256 MB to 550 MiB.

**Cause:** each home started a search and stayed in its session, uncharged: [the same mistake](idle-streams-kill-node.md) as with calls.

**Fix:** the homes that clients name, and the searches in progress, each have a limit that identities share. The homes are not checked against the prefixes: a session whose certificate was narrowed must still learn how its move ended.

**Cost:** one identity's sessions can be opened with about 10,900 moving homes at a time on a node.

**Test:** `TestMovingHomesAreSharedAmongIdentities`.
