# A far voter fell behind, and the loss of a region then stopped its cell

- **Found by** a model-run study of density, with the case `density/far-voter-falls-behind`.
- **Showed:** after 35 s of 10 MB/s on nodes of 256 MB, with one region 250 ms away, the first grant came 33 s to over 85 s after the cell's own region was lost. The calm's writes had been quick.

| Cause | Fix | Test |
|---|---|---|
| A follower's window was 1% of the leader's memory | It is what a follower's inbox can take, 2.7% | The case |
| The path had been 10 ms long while the case loaded its records. Each restart of BBR took that for its round trip again, for five minutes | BBR is left to measure a path that has grown | The case |
| The leader committed without that voter, and held nobody back | Writers are slowed to the pace of a voter that a loss would need | `TestWritersWaitOnlyForAVoterThatALossWouldNeed` |
| A voter that was under a second behind fell off a small leader's log, and needed a copy | The disk keeps the log for it | The case |
| A copy had one chunk on its way | It has twice what came in the last round trip | `TestACopyKeepsManyChunksOnTheirWay` |
| A copy that ended while its reader stood for leader was thrown away | It waits for the next leader | `TestAFinishedCopyWaitsForTheNextLeader` |

[Windows that fit the voters](../windows.md) has the figures, and what is left.
