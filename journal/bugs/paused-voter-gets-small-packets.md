# A paused follower was sent small packets

- **Found by** an independent model-run test (`cases/transit/paused-voter-gets-small-packets`).
- **Showed:** after a follower had been paused for 5 s, its leader warned of the path's MTU, and sent 930 packets for each MB in place of 31.
- **Cause:** we took `TCP_USER_TIMEOUT` to be about unacknowledged data. It also ends a connection whose peer keeps its window shut.
- **Fix:** [such a connection no longer ends](../late-peers.md). After pauses of 5 to 7 s the leader sends 31 packets for each MB.
- **Tests:** `TestAPeerThatIsLateToReadKeepsItsConnection`, `TestAPartitionEndsAConnectionThatIsNotBeingRead`.
