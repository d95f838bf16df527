# A cell of five on small nodes could fall behind for good

- **Found by** running `density/far-voter-falls-behind` beside other cases. It offers 600 writes of 16 KiB a second to nodes of 256 MB, just after its paths have grown from 10 ms to 80 and 250.
- **Showed:** in five of eleven runs the cell saved about 300 a second to the end. Once the leader's near follower then needed a copy, and the first grant after the region's loss took 25.3 s.
  Six full voters had [stayed behind in the same way](../six-voters.md#the-price).
- **Cause:** BBR kept the old round trip, and its estimate for the link to one follower fell to 56 Mbit/s. It stayed between that and 96 after BBR had learned the new one, where the writes need 79.
  A region's loss would need that follower, so the leader slowed the writers to its pace. The run with the copy was not repeated, so its cause is likely and not proven.
- **Fix:** [Reno runs a connection whose path has grown](../a-dense-burst-on-small-nodes.md#options-for-the-path-that-has-grown). With 58% of the processor time withheld, the old build saved 414 a second.
  With 44 to 54%, the new one saved nearly all in three runs of three. With a quarter withheld besides, the cores were full, and it saved about 490.
- **Tests:** the case, and `TestRenoRunsOnlyAPathThatHasGrownToItsStatedLength`.
