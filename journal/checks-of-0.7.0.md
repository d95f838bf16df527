# Are the checks as strict as the promises?

A model-made review for 0.7.0. The reviewer wrote none of the changes in the first section. It did write the restorations in the second, which nobody else has reviewed.
A verdict is from reading, unless a run is named.

## Tests that fixes changed

| Test | Change since 0.6.0 | Verdict |
|---|---|---|
| `TestRecordsNeedNoParent` | Without the root, an unknown home is refused, and not invalid | The old demand was [the bug](bugs/cut-node-denies-new-home.md). The test now also makes it while the root serves |
| `TestAFollowedBackupRestoresTheLatestWrites` | Waits for the backup's file before it kills the command | As strict. The old wait implied that file, which used to come first |
| `TestAHomeThatWasMovingToARetiredCellIsServedAgain` | Repeats a command while it says "still has a replica" | As strict. Any other answer ends the wait, and must be the old one |
| `TestMatching` | Only new rows. One of them was later turned round: `zone = 1b` matches the number 1, as in 0.6.0, since old agents report it so | That left no row to tell long IDs apart unless quoted. Four rows on labels now do, and the manual says when to quote |
| `restore/damaged-log-end-passes-vouch` | One region loses power 2.8 s before the rest, so that no entry follows the write | As strict. It loses the write on a build that writes no postscript and does not suspect a broken end |
| `placing/old-members-drop-unknown-room` | Only its control, which CI never runs, still demanded a complete answer to another query | Weaker. Nodes of 0.6.0 cannot meet that, so the case now upgrades the region, cuts again, and demands it then |
| The same, later | Its cut came to flag every query for the region, so the other query named the sites | Weaker: the judged query was flagged too, whatever became of the room. It is now also asked by sites. Without the fix, 180 of 354 answers are wrong |
| `permits/voter-without-udp-evicts-owners` | Also counts grants after the heal | Stricter |
| `fleet/stuck-founding-names-way-on` | Replaces three disks, since one no longer stops a founding | As strict. The old fault has a case of its own, which must now end healthy |
| The tests of a region that hardly hears, of a bench on slow disks, and of a site that was added beyond a split | Known issues, turned round | Stricter. The last is told to doubt its sites, so only its case shows when a node does |
| `TestASwampedCellEndsASessionThatItsSponsorsMiss`, `TestAStarvedCellWaitsLongerOnlyIfMostSessionsAreLate` | Replaced by one table. Four rows that demanded a wait of over 18 s, or for ever, now demand an end with the permit | **Reversed on purpose:** those waits broke promise 3. Every row has a successor with an exact time. A live owner is now less safe in an overload, which [the fix](bugs/swamped-cell-keeps-dead-owner.md) gives as its cost |
| The scripted node of the permits' lossy tests | Dates its wait by a write's sending, not its answer | As strict. The real node changed in the same way, and has its own test. The old seeds must now meet the 15 s |
| `TestLongerStallsOfAllNodesStillPutOffAFailover` | Stalls of 2.5 s, not 1.6 | Stricter. Another test demands the 15 s at 1.6 |
| The drills' new rule that bystanders are served | `heavy-load-faults` was exempted after it failed on swamped cores | Stricter than 0.6.0, which had no such rule. But that exemption is untraced, and only the general known issue of overload names it |
| The simulator's rule that answers are true | Leaves out two new fields, which a replica fills from its own clock | As strict for all that it covered |
| `media/wrong-vouch-after-move-lowers-fence`; tests of eras, full disks, failed syncs and the guard | New options, arguments or helpers | The same |

## Two arguments

- [Fences after a leap that left no trace](impossible-recoveries.md#fences-after-a-leap-that-left-no-trace) **holds,** provided that the restore can reach nothing that the forgotten restores wrote.
  Its proof is the sentence on wrong clocks, since promise 1 may depend on none. The rest only shows that right clocks would make it a trade-off.
- [A split that moves](bugs/moving-split-stops-cell.md#why-the-default-marks-cannot-have-both) **holds,** if the reboot of the first history lasts as long as both cuts of the second.
  But the two duties conflict only because one restored disk must lose no write. Plain Raft serves in both.

## Checks that had grown weaker by 0.6.0

| Weakness | Now |
|---|---|
| Six cases lost their stuttering leader, which gave way before the fault | `permits/*stuttering-pair*` play each with the neighbouring voter stuttering too. The leader then stays, and they give no verdict unless it has |
| Ten areas ran without presence | Only the cases in `cases/silent-deaths.txt` do, about 100 of 560 |
| Any failure passed for a known issue, and a failed set-up was tried again | A panic in any log fails the run. A known issue that passes is still only reported, since some are races |
| No model had permits with a change of voters | In `permit.pml` voters lag and are replaced, though only without sponsors. Spin rejects two new broken variants |
| The audit's `disorder` and `slow-disks` owed no failover in time | Both do. One run of each judged 182 and 167 records, and the slowest failovers took 7.0 and 11.6 s. The second failed `keeps-serving` twice, since commits of 2 s outlast its controllers' timeouts: the writes applied, and ended as unknown. That rule stays off for `slow-disks` |
| 19 of the simulator's usual seeds had lost their far regions | `TestAsManySeedsAsAreAskedForHaveFarRegions` runs 19 more |
| Two planted bugs of recovery were said to need more than the default seeds | Both were planted again, and the default seeds catch both, each in the other of the two tests: a thaw that ignores the bar at seed 478, and a restore that does at the 696th run |
| Only a case showed that a node takes back a lease outside a narrowed certificate | `TestALeaseThatIsKeptOutsideANarrowedCertificatePassesOn`, which fails if the node does not |

Two excuses stay, because the product is right where they apply. A session that an entry ends cannot own the grant that the entry gave it.
A place in a queue that was [withdrawn](bugs/checker-counts-withdrawn-place.md) is owed no turn.

Port probing and the sidecar's protocol still have no model. Tests that need root or namespaces still skip without them; CI has both.

## How near the cases come to their limits

715 cases ran while the fixes were being made, on several builds, mostly once each and five to eight at a time on three cores. CI gives two cases four cores. No program panicked.

| Case of `failover/` | Seconds, of 15 | Why |
|---|---|---|
| `one-slow-disk-delays-failover` | 14.1 to 14.9 in 45 runs | A TTL of 10 s and up to two syncs of 2.5 s. The margin is only the phase of those syncs |
| `long-ttl-hardly-hears` | 12.5 to 14.4 | Its loss is random |
| `stutter-delays-later-failover`, `cut-waiters-fail-one-by-one`, `leaders-death-excuses-cut-owner` | 13.2 to 14.0 | |

`permits/stuttering-pair-excuses-lossy-owner` took 15.9 s in one run of four. After [the new rule of patience](bugs/swamped-cell-keeps-dead-owner.md#the-second-fix) it took at most 13.6 s in 16.

Three more cases failed once each while the cores were full, and passed on later runs. That suggests overload, and none was traced further:
`clients/own-connections-leave-no-spare` lost 9 leases, `clients/agents-keep-sessions-out` lost 2, and `moves/controllers-start-at-once` had 124 calls fail.
Six others gave no verdict until they had fewer neighbours.

## Crowding on purpose

Tests that had failed on full cores were run again beside copies of themselves. That found causes for [a crowded node's stop](bugs/orderly-stop-of-crowded-node.md),
[a region's stop](bugs/stopping-region-fails-over-late.md) and [the evictions in `search-pauses`](bugs/patience-spent-twice.md). It found none for these:

| Test | Copies, cores | Result |
|---|---|---|
| `clients/agents-keep-sessions-out` | 2, 4 | Passed 4 of 4, with its cores only 9 to 16% idle |
| | 2, 2 | Lost about 50 leases in 2 of 2. Both fleets then share one core, which was never idle |
| `clients/guests-take-room-of-dead-node` | 1, 2 | Passed 12 of 12, over three versions of the client |
| | 2, 2 | No verdict in 4 of 4 |
| `clients/own-connections-leave-no-spare`, `moves/controllers-start-at-once`, `failover/deaf-stuttering-leader-evicts` | 2, 2 | Each passed 2 of 2 |
| `search/greedy-identity-empties-searches` | 2, 2 | 5 and 8 polite searches failed, of the 10 allowed |
| The drill `dark-then-reboot` | 1, 2 | Passed 2 of 2 |
| The drill `search-pauses` | 2, 2 | Refused searches before any fault in 13 of 24 |

The cases' checker took a handoff for misdirected if its addressee had just opened again at a neighbour, and was listed there. It now knows each controller's own site too.

## The last checks

These ran on a virtual machine whose host withheld 40 to 85% of the processor time, beside other tests. So a missed time says little. Each was an independent model-run test of `17e87c6e`.

| Check | Result |
|---|---|
| `audit-0.6.0` and `audit-0.5.0` | Every promise held |
| `audit-0.4.0` | Failed `rejoins` and `search-settles`, while its clients stalled for up to 1.8 s. No rule of safety broke |
| `audit-0.3.0` | Failed `keeps-serving` twice, with that release's library. It fits [a known issue](bugs/unretried-write-stalls-lease.md). No rule of safety broke |
| Six checked upgrades under load from 0.4.0 to 0.6.0, and the disks and backups of all four releases | No loss seen |
| A rolling upgrade from 0.6.0, its rollback and its finish | 16,030 writes, with no failure, doubt or move |
| 77 rounds of compound faults | 166,000 saved writes, none lost. The longest wait was 12.5 s |
| `checked-promises` | Its judge rejects a handoff to a controller that opened at a neighbour, which 0.7.0 allows. Seed 7103 had an untraced eviction, and in 7105 the fleet collapsed and gave no verdict |

After the last fix (`39848767`) the host withheld little, and these ran once each.

| Check | Result |
|---|---|
| `audit-0.3.0` to `audit-0.6.0` | Every promise held in all four |
| `go test ./...` on two cores | Passed, in 21 minutes |
| `checked-history` and `checked-catch-up`, by an independent model-run test | No breach |
| `checked-promises`, by the same, eight runs with 140,000 saved writes | No breach in five. Three had only [the judge's false alarm about handoffs](bugs/judge-rejects-handoff-to-guest.md). The longest failover took 13.1 s |

That judge also reports lost writes falsely if its witness's feed ends early, which would explain the flags of the collapsed run. Neither that collapse nor the eviction came again in three runs each.

On `e40f0367` an independent model-run test ran `checked-promises` four times and `checked-history` three times, with 119,000 saved writes and no breach. The longest failover took 12.4 s.
One more run of `checked-promises` passed on `0a5c4926`. The last fix to withdrawals had no such check.

Leads that nobody has traced:

- A dead owner took 10.4 s to replace while its region was stopping, where the manual says 6 s.
- In `audit-feeds` on crowded cores, an heir's first write was saved 16.9 s after a cut.
- An injected `ENOSPC` on removing a spare log file stops the node.
- In a fuzzer, two cancelled acquires in a row left the wrong pool.
- By reading, a failback takes the heir's own bundle along if both have one label.
- By reading, a follower that begins on a cluster which awaits its restore stays partial.
- By reading, history counts 16 KiB for each home and checkpoint, so many busy homes may keep less than the manual says.
- By reading, a follower is not told a closed home's new region after `retire-region`.
- A followed backup of format 7 was refused by nodes of 0.6.0, through either release's command.
