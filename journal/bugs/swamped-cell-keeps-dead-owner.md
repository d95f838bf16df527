# A swamped cell kept a dead owner's records

- **Found by** [the drill of 320 nodes](../shedding-at-the-client.md#the-320-nodes) on eight cores.
- **Showed:** one owner of a dark region's forty was ended after 17 s, and in the next run one took 20 s. When other work shared the cores, nearly none was ended in 40 s.
- **Cause,** by the logs and the code, since the registers were not traced: a swamped cell that has seen any touch late in the last 10 s does not count as serving.
  We had held that this spares only owners that still renew. But a permit without supports needs 4 s of service to run out, and a withdrawal needs up to 3 s after a long time without.
- **Fix:** for a session whose sponsors have withdrawn, excused time counts while most sessions' touches come in time. It is ended after 3 s of that, once its belief is over.
- **What remains:** a cell in which most touches are late still ends nobody. And a starved sponsor puts off its withdrawals by all the time that it has been late itself.
- **Test:** `TestASwampedCellEndsASessionThatItsSponsorsMiss` in `internal/core/permit`.

## The second fix

- **Showed again** as a failure of `cases/failover/stuttering-leader-excuses-lossy-owner` in CI, at 20.2 s. That run left no trace. On crowded cores 5 traced runs of 83 failed, at 16 to over 35 s.
  In those that we read, the stuttering leader counted as swamped, and the lossy owners' own late touches were its excuse for ending none of them.
- **Fix:** `permit/patience.go` replaces the excused time, the eighth of time for a cell that is behind, and the rule that cut them short. Service counts whenever the cell commits, and patience for load ends with the permit.
  A session outlasts that, by up to a minute, only if it shows life, the cell is swamped, and its node is starved like most others or four nodes that lose no packets are late. Touches say whether their node is lossy or starved.
- **Cost:** a swamped cell that sees late touches waits 3 s after a withdrawal even in its first seconds of being so. A healthy owner that its sponsors miss for 3 s can now be evicted in an overload. So can one whose touches alone are late, or whose cell is starved on a machine that is not full.
- **Left:** an owner that shows such life and saves nothing is waited for. So is a dead one whose sponsors died with it (`TestASwampedCellStillWaitsForAnOwnerThatNobodyMisses`).
- **Test:** `TestPatienceEndsWithThePermitUnlessASessionShowsLife`. It replaces four tests, two of which demanded waits past 15 s.

| Attempt | `overload/squeeze`: evictions in each run | The stuttering leader |
|---|---|---|
| No patience beyond the permit | 0, 2, 2, 3 | 41 of 41 passed |
| More for a session that is not missed and has no lossy lane | 0 to 2, in eight runs. A starved node's lanes look lossy | Not run |
| A starved node reports no loss | 0, 0, 0 | With one lossy lane counting, 1 of 28 failed: the report was stuck in TCP |
| Any failing panel counts as loss, and forfeits the patience | 3, 2 | 1 of 21 failed, on swamped cores |
| A starved node's own word, or four late nodes | 0, 0, 0 | 2 of 16 failed, with eight at once on two cores: one stall of the lossy node excused it |
| That word only if most nodes are starved | 0, 1, 0 | 30 of 30 passed on full cores, within 14.4 s. So did 10 of 10 without any fix, within 14.9 s |
| **And any touch of the last 10 s shows life** | 0, 0, 0, 0 | Only in CI |
