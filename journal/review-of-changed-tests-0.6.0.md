# Are the changed tests as strict as before?

A model-made review, by a model that wrote none of the changes. It read the diffs of the tests, cases and checkers that changed from c74cdadb to 4b5aa96a, and four earlier ones.
Verdicts come from reading, unless a run is named. It did not read the relays' tests, which moved to the experiments with their code, nor the drills' plumbing.

## Weaker without need

| Test | Change | What was done |
|---|---|---|
| `TestTwoOutagesInARowEvictNoLongTTL` | Called fixed, but with 600 ms between the outages in place of 500, where it allowed three evictions | At 500 ms, 2 of 50 phases still evict. It is a known issue again |
| `TestAWaiterIsSentALargePageOnceItsOwnerIsCutOff` | The owner stalls after ten healthy renewals | With the old workload the waiter gets no check. That is now a known issue with its own test |
| `TestNewMajorityOutwaits...`, `TestNewVoterOutwaits...` | The owner is cut off wholly after the change, so nothing asked what becomes of one that most new voters miss | `TestAnOwnerThatMostNewVotersMissWritesOrLosesItsLease` has the old faults, and passes |

## Weaker, and left so

| Test | What is no longer shown |
|---|---|
| The six cases with a stuttering leader | It is now replaced before the fault, so their trigger is gone. The old versions were run once each with all other nodes paused for 0.1 s in every 0.13 s, to keep it in office. Four passed, with grants in at most 13.9 s. In `-excuses-cut-owner` and `-strands-heir` the set-up failed, so that is too unsteady for CI. The simulator still keeps such a leader |
| All cases, by `KESTREL_PRESENCE=off` | Right for their promise, since a proven crash would cut each failover short. But no case runs the default. The audit and the drills do, and one run of `history/checked-history` with it had no breach |
| `failover/cut-standby-starts-anew-at-neighbour` | It accepts that the healthy standby inherits at once, and then no heir misses a grant. With the cut at 4.6 s in place of 2.5, one run took 10.9 s |
| Tests that use `knownLate`; `TestConfirmationWaitsForTheRevocationBeforeIt`; the late grant of `TestAnHeirIsReplaced...` | The product is weaker. The README or the promises say so |
| `models/voters.pml` left the checks | No model has permits together with a change of voters. The simulator does |
| `TestANodeWithANewDiskIsFlaggedUntilItReachesItsCell` | It has a layout of its own. The default gave one more flag, which errs on the safe side and was not traced |

## As strict

| Change | Why |
|---|---|
| `TestPartlyCutOffOwnerWritesOrLosesItsLease`, `failover/unheard-standby-inherits` | An owner that stays must save writes throughout, with no doubt |
| The simulator blames a site whose streams stand still | Promise 3 counts it as cut off |
| Counts of entries leave out touches; tests of `Way`, `slow`, lapses and barriers are deleted | The same bounds hold for other entries. The deleted tests read code that is gone |
| Scripts with new timing or a new route for the operator's request | Their verdicts are unchanged, and those with a planted bug still demand that it shows |
| `sponsor-*`, `slow-sponsor-stops-region`, the drill `sponsors-die` | They strike the role that took over from the relays, with the same verdicts. The drill's controllers now list fewer nodes, and still no write may fail |
| `TestAnOperatorSeesWhatHappened` pauses | It is about the cause `silent`, which a kill no longer gives |
| The audit ends a killed actor's deadline | Only if that very process was killed before the lease's end was seen. Sampled beliefs count as before, and two planted errors show both |
| Bystanders are timed on the leases of the calm | Doubts and failures still count for all leases. An inherited lease has no calm to compare with |
| The model sees a recall by an earlier release | Only for an unused grant that is given back to its pool, and its bundle |
| `search/new-disk-trusts-*` have nine sites | Only the set-up needs them |
| Answers with `among_best` need no order | The manual promises none. Their own rule counts the hosts that were surely better |
| The tests of map patches and of a list's later pages; the benchmark's handoff | Each orders its set-up differently, and asserts as much |
| `wide/checked-failovers` skips some places | Only a place of a call that ended as unknown with no answer, in a read that began before that guest asked again |
| `shares_test.go` uses `leastCallingBytes` | The budget for calls was changed on purpose. A flood must still be refused, and others served |
| The two cases that use `kestrel forget` | They follow the command's advice as before. One is stricter: a warning no longer excuses a lost quorum |

## New tests on real processes

| Case | Result |
|---|---|
| `search/inventory-outlives-its-cell` | Dead hosts stay flagged through a move, a cold start, a salvage, and, if their node lives, a restore or `open-home` |
| `search/lost-cell-forgets-cut-host` | **[Fixed](bugs/lost-cell-forgets-cut-host.md).** If the node restarts while the cell is lost whole, a silent host that came after the backup is forgotten: 82 of 82 answers were unflagged. The enrolment is gone for good, but a list that is restored or opened empty could flag its site as a damaged `search-changes` does |
| `search/odd-host-stops-placing` | **[Fixed](bugs/odd-host-stops-placing.md).** One host of four had a misspelt `reserve_in`, and 8 of 24 jobs failed. Its node takes a home that it has never read for an empty one, and `Place` tries the next host only after `ErrHeld` |
| `restore/forget-names-live-cell` | **[Fixed](bugs/forget-names-live-cell.md).** A second `forget` of one cell fails, as the name `.retired` is taken. Forgetting a live cell at all five voters granted nothing |
| `search/checked-reservations` | No host was overbooked and nothing leaked, through moves, recalls, killed and paused tools, crashes and cuts |
| `search/checked-timekeepers` | No old report, and no host missing from an unflagged answer |

The first `checked-timekeepers` was blind: its hosts reported again at the thaw, so it passed a whole region's freeze under `trust_near_clocks`, which must fail.
They now wait 3 s, and that run shows 63 answers with old reports.
