# A review of the tests that 0.6.0 changed

A test may be replaced only by one as strict. This review is model-made, by a reviewer that wrote none of the changes. It covers each test, case, library, drill, checker and model
that was modified or deleted between 0.5.0 and `98f1491f`, and the new lines of the promises. A verdict is from reading, unless a run is named. Each run was made once, unless it says otherwise.

## Weaker, and the old demand fails

The first three were admitted among the costs on a page of this journal, and none was a known issue. The same scene was played on both releases.

| Change | 0.5.0 | After the change | Now |
|---|---|---|---|
| `TestARelayThatAnswersButConfirmsNothingGetsCompany` was replaced, and `TestASiteSpendsNoRemedyOnStarvedCells` turned round. Nothing then cut a relay from one cell alone | Confirmed again within 0.98 s; no lease lost | Three voters report every session of the relay's region, 12 of 12 and 101 of 101. On real processes a healthy owner loses its lease | Fixed: the second test is as it was in 0.5.0, and `failover/relay-cut-from-one-cell-evicts` passes. The reviewer has not seen the fix |
| The tests of members' copies of a roll went, and search's assumption was widened. A host joins while its cell has no majority. A minute later it is cut off, and its node gets a new disk | Flagged | Forgotten, **with no flag** | [Fixed](bugs/new-disk-forgets-unlisted-hosts.md), and the assumption narrowed again |
| `TestHostsThatRetireAsSoonAsTheyAreFound…` gave its reporter a sender. Without one: | 0 of 20 seeds stay flagged | 20 of 20 | A known issue. Its authors then found that 0.5.0 [forgot hosts](search-limits.md) for that speed |
| `TestHostsAreAwaitedThoughEveryMemberIsRetiredToo` waited 7 s after `--forget-silent`, not 5 | Clear at 5 s | Flagged at 5 s | Fixed, and 5 s again |

The reviewer read the tests of those two fixes, and did not run them.

## Weaker, and restored

| Change | Restored |
|---|---|
| `TestSeedsWithPermits` let three healthy owners expire | None may. Its seeds pass; one in about 200 others [does not](permits.md) |
| `fleet/upgrade-strands-leaked-lease` no longer waited for a healthy fleet | It does, once the waiter is served. With the fix taken out it fails |
| `fleet/old-disk-and-empty-disk-overwrite-three` was given `voters: 5` | It passes on the default, in two runs of two |
| The client's tests of shared places had a `Request` that gives up beside an `Acquire`, and a delete that ends two calls | Two tests in `places_test.go` |
| The promises came to assume that every silent site of a recovered cell forgets it | Only a majority that starts cut off must, as before |
| `fleet/reinstalled-founder-wedges-founding` left the known issues, since it accepts advice in the log. The cluster still does not start | Its row in the README |
| `TestANodeWithANewDiskLearnsItsHostsThough…` looked only for the flag | It counts five hosts again |

## As strict, or stricter

| Tests | Why |
|---|---|
| The cases of `fleet/` that grew a quorum | They grow under 0.5.0, and keep their faults and verdicts. Three now also fail if the old disk serves alone. So `old-disk-overwrites-current-voters` needs three rounds, not eight: its race began with that |
| Those that format a grown cluster again | Files of 0.5.0 found nothing, so these now pass easily. `rebuilt-first-region-splits-cluster` and `formatted-founders-with-old-files-found-again` have today's files |
| `restart-before-apply-serves`, `second-death-lets-new-voters-restart-ttl`, and Go tests that began with one site or two | The same limits, in a shape that can still be made. The deleted tests of forks went with their code |
| `history/absent-founder-counts-as-lost` | The new one fails on 0.5.0 |
| `restore/second-recovery-takes-frozen-copy`, `…-unmoved-copy` | Both fail once a salvage never counts as newer than a cell's copy |
| The rest of `restore/`, and `control/backup` | A plan while another cell is silent now fails a case. Two cases that passed on a refusal go on to read the record. Each deleted table has a successor, or its subject is gone. `recovery-forwards-uncommitted-arrival` now retires its cell before the move, so the forwards rest on `TestARecoveryForwardsNoSurvivorsArrival` |
| `disks/split-during-change-of-voters` | It demanded what [no protocol can do](impossible-recoveries.md), and that argument holds. It now checks for two owners, a lost write and the 15 s after the heal. All three of its splits fell within a change. Only its control bounds how long a change is exposed |
| `search/power-cut-forgets-returned-host` | It fails if a report is answered before the save. `…-new-host` does not, since a quick disk wins the race; as before, it looks for a missing sync |
| Search's other tests of rolls, retirements and freezes | Each rule that is left has its test, and four known issues were turned round. A full disk now keeps no names, and flags the site |
| `TestOnlyLastingLoss…`, `TestLossStaysHeavy…` | Their rule is gone. `failover/lossy-leader-stops-cell` and the scripts of slow leaders test its successor |
| `TestTimings` of liveness | One repeat left the sum with the repeat itself. The tests of blips keep their bounds |
| The simulator's checker | Three new rules and four new faults. It excuses a handoff's recall within one entry, as it did across two, and only for a release that applied. A vote is discounted only under a new fault |
| The drills' checker, the models, the Makefile, Python | The same with one controller at a site. No check of a model was removed. CI runs more cases |

## The promises

The four promises are unchanged. The known issues that became assumptions each have an argument, and those hold: a split during a change of voters, a second founding on equal disks and files,
a grant just before a certificate narrows, a freeze of every clock, and a dead host. One holds only as a dilemma. The hosts of a site that is retired while cut off could be flagged,
but only by flagging the retirement of every dead site, which a case forbids.

Two abilities are gone by design, and the changelog says so: a group no longer grows, and `recover-cell` waits for cells that have nothing to do with the loss.

## The second review

This one is model-made too, and covers what was modified between `d028d2db` and `a6f3f4a6`. No test or case was deleted, and no case's script that existed before was changed.

| Weaker | Verdict |
|---|---|
| `TestLatenessAddsNoMessageAndEndsNoSession` is unchanged, but takes its calm before the third sponsors go quiet: 34,680 datagrams, where 31,760 follow | Run against the quiet calm, **the old demand fails**: 1.10 times in the first 3 s of 400 ms, where 1.05 is allowed. At 200 ms it holds. A node cannot tell the onset from a sponsor's death. It is a known issue, whose test demands 1.05 after those 3 s |
| The drill of repair demanded five voters, and came to demand as many as the product had founded | Restored: at least five |
| `overload/squeeze` left the known issues after five passes in five | The case is as it was, but CI does not run it. It used to fail 2 runs in 17, and at that rate five passes in a row have an even chance. So the runs alone do not show the fix |
| A seventh of the simulator's seeds now have near regions and a short TTL, and a fifth have links that back up | No rule is looser, but 19 of the usual 133 seeds no longer try far regions |
| `TestAnOwnerOnALossyWayWritesOrGoes`, which is new since then, later gave up overtaken writes at 60% loss | They are a known issue, with a test |

| As strict, or stricter | Why |
|---|---|
| The simulator judges a lease before its controller cancels a needless place | The rule is about acquires that had failed when the lease came, and that place had not. Both orders have a directed test |
| `TestAStarvedCellThatLosesItsLeaderAndAnOwnerFailsOverInTime`, `TestAWaiterIsCheckedIfANewCellsOwnerIsCutOffAtOnce` | Turned round. But the first holds only at its own moments: at others the known issue now allows 5 s over, where it allowed 2 |
| `TestWritesResumeWithinAFewRoundTripsOfTheirLeadersCrash` | One round trip less |
| The scripts of permits, and their `TestTimings` | Fewer datagrams, and an owner that should go goes 2 s sooner. `trialTime` is the 4 s that `deafAfter` was |
| The transport's counts of handshakes, and its lane that is put off | The same count. The choice of lane moved from the test into the product |
| The drills' least round trip | The same for three or five voters |
| The audit | It has new faults and rules. Its watches leave out only a new class of records, which their writer judges. With `-bulk` it no longer awaits health halfway through an upgrade from 0.5.0, when the fleet is split by design |
| The other 11 cases that left the known issues | Unchanged, and must now pass |
| The rest | New rows and assertions, or a new name, field or package |

The reviewer made four tests stricter in [the operator's check](operators-check-of-0.6.0.md), and moved one edit of the made-up format with its code. Nobody else has reviewed those.

## The third review

This one is model-made too, and covers what was modified between `066ecc0c` and `7728f89c`. No case was deleted, and each Go test that went has a successor. The verdicts are from reading.

| Looser | Verdict |
|---|---|
| `TestABacklogOfReadsWaitsAtTheClient…`, which is new since then, came to let 35 reads of 300 reach a swamped node, not 29 | **Weaker, and not restored.** It is the price of a turn that [lasts 1.5 s](shedding-at-the-client.md), which ended a known issue. The new bound follows from that rule |
| The simulator no longer demands that an overtaken grant arrive, if the same entry ends its session | Needed, since a session that has ended can own nothing. Nothing else is excused |
| The known issue of the worst weather allows 18 s, where it allowed 17 | It has other seeds, the worst of 1,000. The old ones must now meet the 15 s |
| Tests of old log entries use the format of 0.4.0, where they used formats 3 and 4 | Those formats were never released, and are now refused. A test demands that |
| Killing a node that a case has already killed does nothing, where it was an error | A misspelt site would pass unseen. No case's site changed |
| `moves/idle-check-meets-move` left the known issues | It is unchanged but for the library's words. It used to fail 2 runs in 8, and its page gives no count since the fix. The script of permits is the evidence |

| As strict, or stricter | Why |
|---|---|
| The scripts of permits, in which an heir may act 50 ms sooner | The owner is still in doubt first, and the script's own rule is unchanged |
| The replica's `TestTimings`, and search's test of shedding | Every assertion moved with its code |
| `TestAtSomeMomentsAStarvedCellStillFailsOverLate` | It has 50 seeds, not 14, and the same limit |
| `history/checked-history`, which now shares the checker and load of `wide/` | The wide checker's three excuses are off for it, and its settings give the old load |
| The audit, the rules of layers, and the race detector's packages | New faults and rules, and the moved packages. Only the two new faults owe no failover |
| The rest | New names, packages and assertions |

**The cases' library.** Of 638 cases, 392 changed, and none of `failover/`. Their syntax trees were compared: numbers, operators, branches, strings, calls, the limit of each wait, and each verdict's condition.
Four differed in numbers or branches. Those were read, as were a dozen others, and mean the same. Each area's old launcher was read against the library, and keeps its delays, limits and steps of polling.

Three words changed their meaning, so each use was checked: search's `until` no longer ends the case, history's `cut` went one way, and its `healthy` only asked. All were converted.
One delay line now serves all. Search's was in Python, and history's waited when it was full, where this one drops.

The reviewer split one helper of the transport's tests in two, for [its own change](bugs/new-pod-never-rejoins.md). Nobody else has reviewed that.
