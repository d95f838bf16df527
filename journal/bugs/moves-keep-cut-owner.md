# Moves kept an owner that was heard, and got no write through

- **Found by** an independent model-run test.

| Case in `cases/failover` | Showed | Cause | Fix | Then, in three runs |
|---|---|---|---|---|
| `moves-keep-cut-owner` | No grant for as long as the moves went on; 23 s with six | Each arrival's grace took the renewals that said "cut off". The owner counted as heard, so the next move did not wait | A move or a change of voters also waits for an owner that says it is cut off | 9.9 to 10.1 s |
| `move-restarts-short-ttl-of-cut-owner` | 15.6 and 16.9 s with a TTL of 5 s | A move that could wait no longer gave a whole TTL and the grace, after nearly a TTL in the old cell | An owner that arrives silent has at most 10 s less its TTL, and still 3 s from its arrival | At most 12.8 s |

- **Rejected:** ending the grace at the first renewal that says "cut off". A healthy session's first renewals at a new cell say the same.
- **Cost:** a move can wait up to its limit for a cut owner. An owner with a TTL of 3.5 to 5 s that is silent as its home moves has up to 3 s less to come back.
- **Left:** a TTL of over 5 s that is frozen before it lapses keeps the grace. The finder measured 17.5 s for that.
- **Tests:** `TestMovesWaitForAnOwnerThatSaysItIsCutOff` and `TestACutOwnerThatArrivesSilentHasNoTimeBeyondTheBound`.
