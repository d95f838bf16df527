# A CI that is shorter, and hides less

CI took 45 to 58 minutes of 32 cores, and we wanted 25. [A review](review-of-0.7.0.md#weak-checks-r) had also found four ways in which a failure could pass.
**The holes are closed, but for the two named below. We do not expect 25 minutes,** and no whole run was timed for this page.

## The time

| Change | What it gains |
|---|---|
| The experiments leave the build | 23,600 lines fewer to compile and lint, and the relays' 104 tests |
| Linters, builds, simulators and the drills on virtual time run together, first | They ran in turn, and most use few cores. Without the drills and the two small modules, they took 551 s on two cores. The simulators also no longer crowd the tests that run in real time |
| Tests, the race detector's builds and the audit's programs are compiled in that phase | They were compiled beside tests that run in real time. A broken `next-format` now shows in the first minutes, and not after half an hour |
| The cases' programs are linked once for each run | Little: 1.4 s, and 1.8 core-seconds, for each case of `failover`. That is a few per cent of a case |

**What stands in the way** is the tests that run in real time. On a quiet host the drills took 8 minutes and the audits 9, and the cases take 9 or more by the review's count.
That is 26 minutes before any linter or Go test. The new cases that fill their cores add to it, since they run one at a time.

The review proposed one queue for all three, and counted 13 minutes. But each already uses about a fifth of the cores that it is given: a light drill 0.7 of 3, an audit 2 or 3 of 11, and a case 0.35 of 2.
So one queue at that density would gain only the idle ends of three steps. Its 13 minutes need audits on three or four cores each, and [crowding is what has failed CI](bugs/drills-starve-each-other.md). We did not try it.
The way to 25 minutes is to let checked twins on virtual time stand in for most drills and failover cases.

We also left the order of the cases alone. Starting the longest first would shorten the end, but would put all the heavy ones side by side.

`.ci/run quick` is the first phase, less the models and the compiling, and then the tests of the changed packages. It has not been timed on eight cores.

### The second cut

A later run took 56 minutes: the cases 1,116 s, the drills 836 s and the audits 734 s. Each gain below is counted from the times of its parts, and no whole run was timed for it.

| Change | What it gains |
|---|---|
| Twenty drills [leave for their twins](checking-the-twins.md) | They were 20 of the 65 drills, and nine of them took seven cores each. In turn on four cores they take 679 s, and all passed. On 32 that was about 130 s |
| The cases of `density` run three at a time on 32 cores, each on four of its own | The seven took 470 s in turn, with 28 cores idle. Three lanes need about 170 s. All passed on four cores while other work used the rest of the machine. **It was taken back:** [one of them](bugs/small-nodes-of-five-fall-behind.md) then gave no verdict |
| The other tests of whole fleets join the drills' queue | They began only after the last drill had ended, and one of them takes over two minutes |
| The tests on virtual time all start together | Seven of them ran in turn, one for a minute on one core |
| The step `tests` leaves out the drills' package | Two drills, a rehearsal and nine runs on virtual time were repeats, and crowded tests that run in real time |
| All of CI builds with `-trimpath` | The cases build old releases so, and compiled every library again on a lane that another case was using |

**Left alone.** The one case of `overload` keeps the whole machine for its 114 s, since it measures how busy its cores are.
Three audits still run at once, and nothing beside them. Four would save about three minutes, but add the kind of crowding that has failed CI before.

## The holes

**A new commit drew other cases,** and so dropped one that had failed 95 times in 100. The last release now draws the 40, from its own tree.
Every case that has changed since is added, and so is every known issue of then or now. A record of the last failures would also have worked, but CI starts from a fresh clone.
The cost is that the other cases run only by hand until the next release. A change to an area's library does not bring in the area.

**A case was tried again after its fault.** The 900 cases do not say when their fault begins, and we may not change them. So the library watches, through Python's audit hook, for signals and for commands that cut or slow something.
After one, a failed `need` is final. An exception or a hang always is. Among CI's cases, dozens have a `need` after their fault, such as "no failover" or "the fleet did not recover". Each could have been the product's failure.

- Others only check that the fault took, as in "something moved before the fault". `cases/missed-faults.txt` lists those reasons, which are still tried again.
  So is the set-up of a later round in six cases. One of them has [failed there in 2 runs of 18](budget-of-a-failover.md), for a connection that was backing off.
- A fault that a case's own program or proxy makes, or a damaged file, is not seen. A `need` after it is still tried again.

**A known issue passed whether it showed or not.** It must now show in one of five runs. One that shows in four runs of five then fails CI by chance three times in 10,000.
Rarer ones are in `cases/rare-issues.txt`, and `--tries` demands those too, by hand.

We ran all 34 once, two at a time on two cores, and 28 showed. Of the six others, five were known to be rare. The sixth, `runtimes/hold-leaves-python-at-cut-node`, has since been unlisted as fixed. It still showed on 0.7.0.
Three that showed are listed as rare too: one is known to be, and two miss the 15 s by 1.5 s or less. Half an hour later all 23 that must show did so again, at the first try.

**Wrong guesses.** We expected the linking to matter. We also expected five runs to show any known issue, but `blips-hide-stalled-long-ttl` showed in none of six runs, and `blips-evict-long-ttls` in none of three.

**`TestDrills` skipped** a drill for want of control groups, loop devices or time namespaces. With `-drills.all` it now fails.

`cases/run_test.py` tests the runner's rules on made-up cases.
