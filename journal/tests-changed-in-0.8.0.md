# A review of the tests that 0.8.0 changed

A model-made review, by a model that wrote none of the changes. It read the diffs from 1cd84bd9 to 2bafaa8f of the tests, cases, checkers, loads and CI,
and the product's most dangerous changes. Verdicts come from reading, unless a run is named.

## Weaker

| Check | What is no longer shown |
|---|---|
| `TestTwoOutagesInARowEvictNoLongTTL` | That seed 1 evicts nobody with outages 0.5 s apart. It did in 0.7.0, and now evicts in 4 of 50 phases. The figures below show that this is no regression |
| `take` in `lab/load` | That two acquires never return one `Lease`. The second now counts as unknown, where the checker saw a fence granted twice. Only wanted records need that, but every load has it |
| `gateway/scouts_internal_test.go` | That a starved node tells no session that it is blocked. That rule has moved to `onlySlow`, which has no unit test. Nor has `scoutsFor` |
| The simulator's sponsors | They always tell two voters, so it no longer plays them as they are before format 8 |
| `cases/run.py` | CI's 40 drawn cases are the same for a whole release. The others run only by hand |

| Evictions in 50 phases of each of 20 seeds | 0.5 s apart | 0.6 s apart |
|---|---|---|
| 0.7.0 | 665 | 473 |
| 0.8.0 | 681 | 470 |

So seed 1 was lucky, and the [bound that replaces it](telling-two-voters.md#a-test-that-passed-by-luck) is fair. But the issue reaches beyond half a second.
In 600 runs of 0.8.0, 24 evict at 0.8 s, three at 1 s and at 1.2 s, and none at 1.5 s.

## As strict, or rightly replaced

- The three tests of grants that showed known issues now demand the right outcome of the same faults.
- Search's ration tests follow its new rule, and add bounds on refusals and waits.
- The simulator's check of strays reads the new list of grants. Its ledger excuses only a state that a script has spoiled.
- The checkers have only gained figures. `audit/` and `docs/promises.md` are unchanged, and the README has only lost two known issues.
- Every step of CI still runs, but the experiments have left it. Changed cases now run, a known issue must show, and a case that breaks off is not tried again.
- The cases that came from earlier reports differ only in their paths. Their helper programs have lost unused parts.

## The product

The review found no fault of safety. It made two runs, each of 6,000 random logs of 250 steps, with pools, bundles, cancels, handoffs and moves among up to six records:

- In format 7, both releases gave the same bytes in every answer, stream, page of a move and saved table. One of them was restarted at random.
- With format 8 turned on midway, a replica that was restarted at random agreed with one that never was.

It only read the slabs and shared traits, the buffers of checkpoints and the log, copies with many chunks, the comparison of replicas, and withdrawals that voters pass on.
It did not read the transport, canvassers, lists across homes or virtual time, and only part of search's counts.

## Cells of five sites

- `TestFiveVotersSoonAfterALostRegionAndBackWhenItReturns` names the size of its cells, since its limits are those of a region with 30. The old default had given it ten.
- `TestAnUpgradedFleetGetsTheLayoutOfANewOne` expects four cells for 20 sites, where it expected two.

## Pools and routing

- Python's `test_reserve` expected a session with a pool to be refused. It now expects that reservation to be made, and to stay booked after its session has closed. Java's `scanAndReserve` makes its last reservation in a pool, and checks the same.
- `everyMethodIsGuarded` lists the new `Peers` among the calls that a controller may make. `TestOnlyOperatorsRebalanceAndControllersSeeOnlyTheirOwnPeers` checks what that shows.

## Changed for six voters

These changes are model-made, and [a second review](#the-second-review) has read them. [Six voters](six-voters.md) has the reasons.

| Test | Change | Why |
|---|---|---|
| Cases that use `lib/launcher.py` or `lib/blackbox.py` | The runner names the spread `2-2-1` in their topologies, unless they are in `default-voters.txt` | They aim their faults at five voters, which they had before and existing fleets keep |
| The drills `burst-reboot`, `dark-then-reboot` and `parents-stopped`; the admin tests that use `startFive`; `TestAFeedMissesNothingThroughRestartsMovesAndNewVoters`; the steward's `newFleet` | Name five voters | The same. `burst-reboot-of-six` is new, and allows no operator |
| The simulator's check that an entry is on a majority | Six voters count as five while the committed log has one benched | That is the new rule. At all other times it still demands four |
| `TestApplyingAFileMakesTheMapsDescribeIt`, `TestANewRegionIsFoundedOnSitesThatAnswer`, `TestNoFileChangesTheNumberOfVoters`, `TestAFormatIsTurnedOnJustWhenThatStopsNoNodeAndNoGroup` | Expect six voters, of which three are no majority | Their fleets now get six |
| `TestFiveVotersSoonAfterALostRegionAndBackWhenItReturns` | Its limit of eight copies at once begins after the rescues, which must now all be done in 20 s | [Rescues no longer take turns](quick-repair.md) |
| The streams of virtual time | A window that was halved for a segment which was only late is restored, as Linux does | It stayed small for good after a round trip grew. With six voters `TestVirtualLatenessStartsLittleWorkAndHidesNoDeath/1.6s` then failed 5 runs of 8, where the same lateness on the real kernel passed 3 of 3. The test itself is unchanged |
| The drill `memory-cap` | Restarts the voters beyond a majority, and not all beyond the third | That is two of five, as before, and two of six |
| `TestParse` | A file that names no spread has none | It now depends on the cluster's voters |

## Staged moves

These need a home that stays frozen while many megabytes cross, so their `move-home` now has `--at-once`, which does what the command did before. Nothing else in them has changed.

- The cases `moves/owner-dies-in-long-move`, `moves/known-owner-dies-in-long-move`, `transit/crash-ends-restarted-session`, `clients/python-keeps-lost-lease`, and in `restore`: `retirement-misses-moving-home`, `called-off-move-served-twice`, `home-frozen-for-retired-cell` and `second-recovery-takes-frozen-copy`.
- `TestRecoveryInMidMove`, `TestAHomeThatWasMovingToARetiredCellIsServedAgain` and `TestAMoveEndsAlthoughItsDriverAndItsCallerDie`.

The rehearsals of `drill fleet` have `--rest-limit 0`, and so keep their timing. A new one waits.

## The order of work

- `TestVirtualLatenessStartsLittleWorkAndHidesNoDeath` is stricter: it now also bounds the fleet's messages at 0.8 s of lateness.
- The permit scripts' command `waits` passes a zero for `ExpectWaits`' new argument. No expected output changed.
- `TestPatienceEndsWithThePermitUnlessASessionShowsLife` has three more rows, for a cell in a burst.

## Paced dealing

- `checkIndexes`, which follows each command in the tests of `core/lease`, also checks each session's unwritten and wanted records. It is only stricter.
- A simulated controller ignores grants of keys that the model does not follow. Those crashed the model, so no test had any. Two new ones need a burst of them.
- `deal_test.go` follows the renaming of `largeBurst`.

## Placing by capacity

- The case `density/slow-machine-keeps-voters` is new in this release. It first demanded that no voter change in the 30 s after status first said `placed`, and failed once with six voters: a needed voter then left a machine that it shared with another.
  The planner does not promise that. The case now demands 30 s without a change within 150 s, and also that no voter returns to a site. That allows a late move, which the first form did not.
- The stewards' model fleet can now give its passes surveys. The tests that do not ask for them are unchanged.

## The drills' set-up

A controller has requests in flight in proportion to its records. The set-up may also take 0.1 µs longer for each byte of the values, since on narrow links it ran out of time and gave no verdict. No limit of a later step has changed.

## The second review

This too is model-made, by a model that wrote none of the changes. It read every change to an existing test, case, drill, checker, load and test network from 688cab47 to 579ed7b9.
Verdicts come from reading, unless a run is named. All runs were on one core of a busy machine.

### Weaker

| Check | What is no longer shown |
|---|---|
| The cases | That they hold with the default. Each is as strict as before for five voters. But of about 900 only the four in `stalls` are listed for six, and only a few others name six or found their own cluster |
| The audit | The same, though it has not changed: its seeds draw `2-2-1` or `1-2-2`, and no run in CI names six |
| `density/far-voter-falls-behind` | It was listed for six voters, gave no verdict there, and was taken off the list. That is a known issue, but CI does not expect it to show |
| `density/slow-machine-keeps-voters` | That `placed` means no further move, and that the machine is left within 90 s: it now has 120. It was loosened for six voters, and **now runs with five** |
| `parents-stopped`, the feed's test and the three that use `startFive` | Stopped parents, feeds through changes of voters, and those drains and retirements, with six. None has a twin with six |
| `TestSlowMachinesShedTheVotersThatALossNeedsAndTheFleetComesToRest` | That slow machines lose every needed voter. That became "all but one", and then "the slowest voter's time halves". In one run, 1 and 2 of 11 stayed, and the time fell to a fifth. The share of leaders that may stay went from a quarter to a third, and rest is now asked only once the readings are steady. Neither was needed in that run |
| `TestFiveVotersSoonAfterALostRegionAndBackWhenItReturns` | Any bound on the copies of the first 20 s. That is the new design |
| Large drills, and `drill fleet` | A failover while the fleet still splits or moves voters. They wait for rest, and pass without it. Failed writes and evictions in the wait still count, and doubts are printed apart. **Their gaps cannot be set beside earlier ones unless `--rest-limit` is 0** |

The review ran 18 of the cases in `failover` with six voters, two at a time. It chose those that aim at voters and leaders, and 14 passed.

| The other four | At first | Run again |
|---|---|---|
| `slow-election-evicts-writers` | **All eight healthy owners lost their leases or wrote no more.** The output was not kept | Passed 7 of 7, and once with five voters |
| `slow-leader-evicts-owners`, `lossy-leader-stops-cell` | A write took 2.8 s, and just over 2, where 2 are allowed | Passed alone, with the same figures as five voters |
| `returned-voter-restarts-ttl` | No verdict | Passed alone |

The shared core may explain all four. That was not shown for the first.

### The streams of virtual time

This makes the test network kinder, and was done after a test had failed. These are runs of `TestVirtualLatenessStartsLittleWorkAndHidesNoDeath/1.6s`:

| Streams | Voters | Passed | Others' longest stall |
|---|---|---|---|
| As they were | Five | 5 of 5 | Up to 6.4 s |
| As they were | Six | 2 of 4 | 18 and 23 s in the others, with 157 and 214 failed writes |
| As they are | Six | 9 of 9 | Up to 2.5 s |

The change is accepted. It restores a window only when a segment's first copy is acknowledged, so a true loss slows a stream as before, and Linux does undo such a slowdown.
But the runs also show that **six voters bear small windows on late links worse than five.** No test has that lateness with true loss, where a window can stay small.

### As strict, or rightly replaced

- `move-home --at-once` keeps each case's long freeze, which is what it tests. But the default move now meets faults mainly in three virtual runs and the audit, and no case has a recovery or a retirement while a home is staged.
- `memory-cap` restarts two voters, as before. Three of six would have taken its majority, which it never did.
- The set-up's longer limit times no promise, and its requests in flight add up as before.
- The simulator demands three holders only between the end of a change that benches and the end of the one that undoes it. Joint changes only add or remove voters, so its count cannot drift.
- A grant of a key that the simulator's model does not follow would have crashed its check, so no earlier test had one.
- The tests that expect six voters, four cells or no spread follow the new defaults. Those of pools follow the new rule, and assert more.

### Missing from the lists above

| Change | Verdict |
|---|---|
| The commit that took `far-voter-falls-behind` off `default-voters.txt` also took off `slow-machine-keeps-voters`, `region-loss-stops-creates` and `repair-kills-small-nodes`, with no reason | Weaker |
| The loosening of `steward/relief_test.go`, which is new in this release | See above |
| Three more of its tests were shortened, from 10, 20 and 60 minutes to 3, 10 and 30 | Weaker, but they passed at their first lengths |
| The wait for rest in large drills on one machine | See above |
| The drills' `outvoted` takes a majority from the cell's size. Their `moveHome` repeats while values are staged, and `--repair` waits for all voters | Right |
| The stewards' model benches a silent sixth voter. The gateway's tests no longer fill in default settings, and so get six voters | Right |
| `TestAcquiresThatAreAllCancelledLeaveNoTrace` has heirs that write | Stricter, but none writes a record that was in no pool, which is a known issue |

After that review, the three cases of `density` went back on `default-voters.txt`, and passed with six. The share of leaders is a quarter again, and CI has the audit `six`.
`failover/slow-election-evicts-writers` passed six runs of six with six voters on two cores each. Its one failure on a shared core is unexplained. The three shortened tests stay short, since their package already takes three minutes under the race detector.

## The drill `full-disks`

It failed in one run of ten, because the first leader never logged "no space left". The disks were filled only once, and that node wrote on for all 10 s with nothing free, most likely in the room that its own checkpoints freed.
The drill now fills the disks again every half second. Its length and its checks are the same, and it then passed 20 runs of 20.
A model-made review found it at least as strict, and the cause fitting but unproved: the log also reuses its files, so the failure could recur. On its advice, a filling that leaves room is tried once more.

## Changes from the runs under crowding

| Test | Change |
|---|---|
| `TestAnOwnerLeftWithAnOutdatedVoterIsConfirmedOrReplaced` | Its one request for other voters met a change of leaders in 3 seeds of 20, and a fix elsewhere made its own seed one of them. It now repeats a refused request, within the same 10 s, and plays 20 seeds |
| The audit's end | It stops all its controllers before it kills any. No rule of its checker has changed |
