# Which twins may stand in for their drills

The drills took 836 s of CI's 56 minutes, and tests that run in real time had refused several changes.
54 drills have [a twin on virtual time](virtual-time.md). This is a model-made check of them, by one who wrote none.
**All 54 fail on a planted bug. Twenty now stand in for their drills in CI,** and `.ci/run twinned` runs those drills unchanged.

## What is the same, and what is not

By reading, a twin and its drill share the `Scenario`, `testOptions`, `runOn`, the load's programs, both checkers and `requirePassed`.
No scenario or checker asks which stage it is on. Both networks decide a packet's fate by the same `conditions`. So scenario, load and limits are the same in all 54.

| Differs | What a twin cannot see |
|---|---|
| A node is `server.Run`, without `main` and the governor of threads | A bug in flags, signal handlers or the sizing of threads |
| Computing takes no time, and a packet within a region 50 µs | Work that is too long, and most races between two threads or two neighbours |
| A stream is a model of TCP | What the kernel does on a narrow or lossy link |
| All processes share one kernel, so any node finds any controller's presence | A node that takes a remote controller for a local one |

One hole mattered only now. With a Go that the go command has downloaded, every twin is skipped and the run passes. CI's step `virtual` now fails then.

## The verdicts

Each pair ran once, at `24ac9515`. `experiments/twincheck/check.sh` repeats the check, in about 30 minutes of processor time.
Its `pairs.txt` also names a twin that passed on the same bug, for most of them `calm`. So it is the twin's own fault that shows the bug.
The bugs marked * are new. Each is aimed at one drill's subject, where the first set had one blunt bug for a dozen twins.

### These stand in

| Twin | Fails on | The bug |
|---|---|---|
| `region-deaf` | `deafness-unseen+only-withdrawals-expire` * | A node that hears nothing keeps its sessions alive. `region-cut` passes |
| `region-mute`, `backbone-split`, `flapping` | `doubt-half-late` * | A client believes for one and a half TTLs |
| The same, and `region-deaf` | `failover-rewinds` * | An heir gets the last version but one |
| `link-cut` | `one-withdrawal` | One sponsor can end a permit |
| `no-majority` | `slow-refusal` *, `no-patience` | A refusal takes 16 s; a cell blames sessions for its own outage |
| `sponsors-die` | `no-neighbour` | A client tries no other node |
| `slow-sites` | `hasty-sponsors+no-patience+one-withdrawal` | A slow sponsor evicts owners |
| `calm` | `fence-unchecked` * | Any fence will do |
| `handoff`, `prepared-handoff`, `drain`, `evacuate` | `release-rewinds` * | A release loses the last version |
| `drain`, `evacuate` | `release-strands` * | A recalled record is left without an owner |
| `prepared-handoff` | `prepare-hands-over` * | Preparing gives the record away. `handoff` passes |
| `home-moves`, `skewed-load` | `move-rewinds` * | A move loses the last version |
| `skewed-load` | `no-balancing` | No home moves for its load |
| `search-flapping`, `search-surge` | `first-range-kept` *, `old-report-redated` | A host stays in its first group; a site keeps its first report |
| `search-split`, `search-members-die` | `silent-site-unflagged` * | A member leaves a silent site out of its answer's flags |
| `search-placement` | `totals-overwritten` *, `never-flagged` | A total is that of the last part; no answer is flagged |

Five of their drills send a signal: `sponsors-die`, `home-moves`, `evacuate`, `search-placement` and `search-members-die`.
It only removes a node or an owner, and what they test is the protocol's answer. The drills of the kill and the stop themselves stay.

### These twins are sound, and their drills stay in CI

| Why it stays | Twin | Fails on |
|---|---|---|
| The main job | `region-dark`, `site-dies`, `parents-stopped` | `failover-rewinds` * |
| | `region-cut` | `doubt-half-late` * |
| | `two-regions-down`, `second-region`, `heirs-die`, `burst-crash`, `burst-reboot`, `burst-reboot-of-six`, `dark-then-reboot` | `no-expiry` |
| The kernel: TCP under loss, queues, clocks and closed sockets | `blips`, `lossy-sites`, `narrow-sites` | `hasty-sponsors+no-patience+one-withdrawal` |
| | `clocks-apart` | `no-expiry` |
| | `node-dies` | `no-neighbour` |
| | `controller-crash` | `fence-kept` |
| Signals | `pause-owner`, `pause-site` | `no-expiry` |
| | `pause-leader` | `no-neighbour` |
| | `stuttering-sites` | `hasty-sponsors+no-patience+one-withdrawal` |
| | `search-pauses` | `never-flagged` |
| | `rolling-restart`, `rolling-upgrade` | `log-not-replayed` |
| Disks | `crash-all` | `log-not-replayed` |
| | `power-cut`, `blackout` | `no-sync` |
| | `empty-disks`, `old-disks`, `corrupt-disks` | `no-readmission` |
| | `stalled-disks` | `stall-unseen` |
| Real overload | `starved-sites`, `starved-return` | `hasty-sponsors+no-patience+one-withdrawal` |
| | `search-flood` | `old-report-redated` |

No twin's scenario, options or verdict was altered.

## Wrong guesses

Two new bugs went unnoticed by the twins that they were aimed at. Each real drill then ran once on the same bug, and **passed too**. So the weakness is the scenario's.

| Bug | Missed by | Why |
|---|---|---|
| `no-linger`: a host leaves its old group at once | `search-flapping`, `search-surge` | Not traced. A host is hidden only if two members have different batches of its site as a query comes, which may be too rare in one region |
| `doubt-half-late` | `region-deaf` | Sponsors still hear a deaf node, so its sessions end seconds after even a late doubt |

`sponsors-die` and `slow-sites` are the weakest of the twenty. The first [passes when a silent sponsor is never replaced](virtual-time.md#bugs-that-went-unnoticed). The second only reports a missed target, on either stage.
