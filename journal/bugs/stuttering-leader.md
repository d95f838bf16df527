# A leader whose node stuttered stopped failovers, and evicted healthy owners

- **Found by** an independent model-run test. Its cases pause the leader for 0.4 or 0.5 s in every 1.4 s, so that it says that it is starved, and then break a link.
- **Cause:** the [remedies for overload](overload-outlasts-its-cause.md) took a starved cell's every delay for a queue. Some were exemptions with no end, and the others added up.
- **Fix:** starvation puts a verdict off by a fixed time, and that time is spent once. Only those who are short of time themselves go on waiting, since they would do no better.

| Case in `cases/failover` | Showed | What starvation did | Now | Then took |
|---|---|---|---|---|
| `stuttering-leader-strands-heir` | No grant in 60 s | The leader never handed over to a voter that reached more | It counts a link as failed after 5.1 s, not 0.7 s, and then hands over to one that is not starved | 2.1 s |
| `stuttering-leader-keeps-cut-cell` | Grants after 15.6 to 17.8 s | The leader waited 4 s longer to give way, and its followers 4 s longer again. Cut owners then had their time afresh | Followers that are not starved do not wait for one that has given way. Owners get the longer time only while the cell is still starved | 11.6 s |
| `stuttering-leader-excuses-cut-owner` | It passed our one run before the fix, in 10.3 s | A site was only "slow" while any replica said that the cell was starved, even the one next door. Others' lateness excuses that for ever | It is cut off after 5.5 s, not 3.9 s, unless its renewals wait too | 8.4 s |
| `stuttering-leader-evicts-beyond-link` | 6 of 6 owners evicted | A site tried the nearest proxies after 5 s, and the others after 9 s | Having waited that long, it tries them all at once | None evicted |
| `deaf-stuttering-leader-evicts` | It passed our one run before the fix | We think that its owners had [too little time to prove themselves](long-ttls-evicted-early.md) | | None evicted |

- **Cost:** an owner for which a starved cell settles nothing for about 12 s is replaced, if another session reaches the leader meanwhile.
- **Left:** a leader that kept pausing gave owners their 7 s again, which is [fixed since](excuses-for-cut-owners.md). A site whose renewals a starved cell leaves unanswered too, as heavy loss might,
  can still pass for slow. A starved leader stays if its only successors are starved. The first of those [has a case](lossy-owner-passes-for-slow.md).
- **Tests:** `TestAStarvedLeaderWithoutTCPIsWaitedForOnlyOnce` and `TestAStarvedLeaderHandsOverAcrossALinkThatHasFailed` in the simulator, `TestTheWaitForAStarvedLeaderEndsWithIt` in `internal/core/liveness`,
  `TestStarvationOnlyPutsOffTheVerdictOnAWay` in `internal/node/gateway`, and `TestAStarvedLeaderIsGoneRoundAtTheFirstTry` in `internal/net/route`.

## Starved fleets

We ran the [drill of a dark region](mass-false-failovers.md) on six cores of a busy machine, with 8 regions and the load in proportion. A first version lacked the fix's second sentence. All runs are listed.

| Nodes | Before | First version | The fix |
|---|---|---|---|
| 128 | Passed | Passed | Not run |
| 160 | Passed | Passed | Not run |
| 192 | 1 false failover; **collapsed** | **Collapsed** twice | Passed; **collapsed** |

We stopped the runs that collapsed. At 192 nodes the calm alone can do that, so these are too few to rank the builds.
