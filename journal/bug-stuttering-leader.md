# A leader whose node stuttered stopped failovers, and evicted healthy owners

- **Found by** an independent model-run test. Its cases pause the leader for 0.4 or 0.5 s in every 1.4 s, so that it says that it is starved, and then break a link.
- **Cause:** the [remedies for overload](bug-overload-outlasts-its-cause.md) took a starved cell's every delay for a queue. Some were exemptions with no end, and the others added up.
- **Fix:** starvation puts a verdict off by a fixed time, and that time is spent once.

| Case in `cases/failover` | Showed | What starvation did | Now | Then took |
|---|---|---|---|---|
| `stuttering-leader-strands-heir` | No grant in 60 s | The leader never handed over to a voter that reached more | It counts a link as failed after 5.1 s, not 0.7 s, and then hands over as any other would | 1.9 s |
| `stuttering-leader-keeps-cut-cell` | Grants after 15.6 to 17.8 s | The leader waited 4 s longer to give way, and its followers 4 s longer again. Cut owners then had their time afresh | Followers do not wait for one that has given way. Owners get the longer time only while the cell is still starved | 11.6 to 12.2 s |
| `stuttering-leader-excuses-cut-owner` | It passed our one run before the fix, in 10.3 s | A site was only "slow" while any replica said that the cell was starved, even the one next door. Others' lateness excuses that for ever | It is cut off after 5.5 s, not 3.9 s | 7.4 s |
| `stuttering-leader-evicts-beyond-link` | 6 of 6 owners evicted | A site tried the nearest proxies after 5 s, and the others after 9 s | Having waited that long, it tries them all at once | None evicted |
| `deaf-stuttering-leader-evicts` | It passed our one run before the fix | We think that its owners had [too little time to prove themselves](bug-long-ttls-evicted-early.md) | | None evicted |

- **Cost:** an owner for which a starved cell settles nothing for about 12 s is replaced, if another session reaches the leader meanwhile. While it is cut off its leases are in doubt, where they used to be confirmed.
- **Left:** each time that a starved cell is without a leader for 2 s or so, owners that are heard get their 7 s again. A site whose relay says that most cells are starved takes a cell's silence for lateness.
  Both take a cell that is far short of processor time. We have no case for either.
- **Tests:** `TestAStarvedLeaderWithoutTCPIsWaitedForOnlyOnce` and `TestAStarvedLeaderHandsOverAcrossALinkThatHasFailed` in the simulator, `TestTheWaitForAStarvedLeaderEndsWithIt` in `internal/core/liveness`,
  `TestStarvationOnlyPutsOffTheVerdictOnAWay` in `internal/node/gateway`, and `TestAStarvedLeaderIsGoneRoundAtTheFirstTry` in `internal/node/route`.
