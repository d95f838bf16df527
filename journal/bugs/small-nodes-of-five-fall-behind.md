# A cell of five on small nodes can fall behind for good

Open. It was seen when `density/far-voter-falls-behind` ran beside other cases, each on four cores of its own. It offers 600 writes of 16 KiB a second to nodes of 256 MB.

- **Shows:** the first seconds are always slow, as the round trips have just grown. The cell then either catches up and saves all, or stays behind and saves about 300 a second.
  Once, the leader's near follower then needed a copy, and the first grant after the region's loss took **25.3 s**.
- **Runs with `2-2-1`, two to seven at once:** five of eleven stayed behind, on builds from `24ac9515` to `e128f910`, including both of those. Four gave no verdict, and one failed. The one run alone passed.
- **With the default witness,** two runs of two passed beside the one that failed. Six full voters had [stayed behind in the same way](../six-voters.md#the-price).
- **The cause was not traced.** The cases of `density` run alone again, as they were written to. That does not cure it.
