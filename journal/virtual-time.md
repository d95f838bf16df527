# Whole fleets on virtual time

## The problem

A drill takes 15 to 100 s, needs root, and reserves three or seven idle cores. On a busier host it fails for no fault of the product.
The simulator has none of those faults, but runs only the cores: no gRPC, transport, Pebble or real client.
[A prototype](review-of-0.7.0.md) ran real nodes in a bubble of `testing/synctest`. It had delays and cuts, but could not pause, kill or starve a node.

## The options

| How to stop one node of many in one program | Verdict |
|---|---|
| Hold its sockets | Not built. Its timers would go on, so it would be cut off and not paused. No rule about a node's own pauses would be tested |
| Block it at each reading of `shared/clock` | Not built. The client reads that clock under its locks, and a bubble's time stands still while anything waits for a mutex. Timers and `time.Now` would escape it |
| Pass a clock into every package | Not built. gRPC, Pebble, `context` and `net/http` take none |
| A real process for each node, with a conductor of their clocks | Not built. Within a region they would have to meet every 50 µs of virtual time |
| **Change Go's scheduler, for these tests only** | Chosen. 18 edits of one line and about 180 added lines, through the go command's `-overlay` |

Each goroutine inherits a *process*. A process has a credit of wakes, and a goroutine that would wake without credit waits in its queue.
That one rule gives three faults: a pause is no credit, a kill is no credit for good, and a slow processor is a little credit in each period of a control group.
A few hooks in `os` and `syscall` give a process its own files, syncs, environment and exit.

The product gained two seams: `socket.Virtual`, and `shared/perprocess` for what a process has only one of.
The drills gained one, `stage`. Scenarios, load, checkers and the test network's conditions are the same code on both stages.

The price:

- The first build compiles everything again. That took 195 s of processor time, and later ones about 20 s after a change to the product.
- A new release of Go may move a line that is edited. The tests then fail, and name it.
- It needs Linux, and a Go that is installed and not downloaded by the go command.

## How like the real thing it is

With the tests' options, on a busy machine. Each figure is one run.

| | Real | Virtual |
|---|---|---|
| `region-dark`: election, detection, expiry, delivery, first write, s | 1.30, 1.50, 1.59, 1.70, 1.80 | 1.27, 1.52, 1.61, 1.71, 1.81 |
| The same: time to run | 21 s | 3 s of one core |
| `starved-nodes`, with `strain-unseen+no-patience`: longest stall | 1.04 s | 1.20 s |
| Nine calm nodes' processor time, cores | 0.42 to 0.51 | 0.49, by choice: a wake costs 100 µs |

With its program stopped for 2 s in every 3, `region-cut` passed four times of four, with longest gaps of 1.71 to 1.83 s. Undisturbed, six runs gave 1.67 to 1.81 s.

All 59 tests on virtual time passed in each of seven rounds, over four commits. A round takes about 500 s of processor time.
Runs differ, so that does not rule out a failure in one run of several hundred. Such a failure keeps its logs and histories, and is a bug to trace.

My first guess for a wake was 25 µs, which made the nodes four times too cheap.

It cannot show:

- **Work that is long.** Only wakes cost time, so a burst of a million records is as quick as one of ten. A node also starts in almost no time.
- **Floods.** On unlimited processors `disks-fill` took 6.7 GB in 48 s, and was stopped. A disk is never full, and memory has no limit.
- **The kernel.** Streams have slow start, windows, retransmission and timeouts, but no BBR, keep-alives, packet sizes or socket options.
- **All of a power cut.** It loses writes that were in the middle of their sync, and unsynced appends. It tears no write, and undoes no rename or overwrite.
- **The same run twice.** Go orders the events of one instant at random.

## The twins

A twin has its drill's scenario, options and verdict. There are 52, and each has failed on a bug from `experiments/twincheck/bugs.patch`.
Each pair was run once. To repeat one, apply the patch and run `KESTREL_BUG=no-expiry go test ./internal/lab/drill -twins.all -run TestTwins/region-dark`.
Bugs marked * were also planted under `calm`, which passed. So the twin's own fault is what shows them.

| Planted | The bug | Twins that failed | How |
|---|---|---|---|
| `no-expiry` * | A cell never ends a silent session | `region-dark`, `region-cut`, `region-deaf`, `region-mute`, `backbone-split`, `two-regions-down`, `site-dies`, `parents-stopped`, `heirs-die`, `burst-crash`, `burst-reboot`, `dark-then-reboot`, `clocks-apart` | No grant within 15 s |
| | | `pause-owner`, `pause-site` | No heir wrote |
| `no-patience` * | A cell blames sessions for its own outage | `no-majority` | 647 false failovers |
| `one-withdrawal` * | One sponsor can end a permit | `link-cut` | 211 false failovers |
| `hasty-sponsors+no-patience+one-withdrawal` * | Both, and sponsors wait a third of the TTL | `blips`, `slow-sites`, `lossy-sites`, `starved-return` | False failovers, and two believers |
| | | `narrow-sites`, `stuttering-sites`, `starved-sites` | Two believers, of only 1 to 5 records |
| `late-doubt` * | The client believes for three TTLs | `region-cut`, `flapping` | Two believers |
| `no-neighbour` * | A client tries no other node | `node-dies`, `pause-leader`, `sponsors-die` | False failovers |
| `no-sync` * | The log is never synced | `power-cut`, `blackout` | The fleet does not come back. The real drills cannot see this bug, since they keep the page cache |
| `log-not-replayed` * | A restart drops the log's entries | `crash-all`, `rolling-restart`, `rolling-upgrade` | Raft panics |
| `no-readmission` * | A replica that has caught up never votes again | `empty-disks`, `old-disks`, `corrupt-disks` | No grant within 15 s |
| `stall-unseen` * | A leader does not notice that its disk hangs | `stalled-disks` | Writes fail |
| `fence-kept` * | A record that passes on keeps its fence | `handoff`, `prepared-handoff`, `drain`, `evacuate`, `controller-crash` | Promise 1 |
| `move-forgets-fences` * | A cell that takes a home counts fences from zero | `home-moves` | Promises 1 and 2 |
| `no-balancing` | No home is moved for its load | `skewed-load` | Its own check |
| `value-dropped` | Every third write is acknowledged and dropped | `calm` | Promise 2 |
| `never-flagged` | No answer is flagged incomplete | `search-split`, `search-pauses`, `search-members-die`, `search-placement` | Sure matches are missing |
| `old-report-redated` | A site keeps a host's first report, under each new date | `search-flapping`, `search-surge`, `search-flood` | Reports are too old |

Several of these are blunt. They show that a twin's fault bites and that its checker looks, and not that it would find the bug for which its drill was written.

The tests that exist only on virtual time:

| Test | Planted | How it failed |
|---|---|---|
| `TestVirtualFaults/clocks-wander` | `permits-by-date`: a node times permits by the date | 158 false failovers |
| `TestVirtualFaults/power-cut-in-mid-sync` | `no-sync` | The fleet does not come back |
| `TestVirtualLatenessStartsLittleWorkAndHidesNoDeath/400ms` | `renewals-repeated`: an unanswered renewal is sent twice; `no-expiry` | 1.37 times the renewals; no grant within 15 s |

Counting by node found [one bug](bugs/lateness-adds-heartbeats-and-hedges.md).

### Bugs that went unnoticed

| Planted | Passed on virtual time | The real drill |
|---|---|---|
| `trusts-old-disk`: every disk passes for current | `old-disks` | Passed too |
| `hasty-sponsors` alone | `blips`, `lossy-sites` | `blips` passed too |
| `strain-unseen+no-patience` | `starved-nodes`, `starved-sites`, `starved-return` | `starved-nodes` passed too |
| `slow-leader-stays` | The five `-sites` drills. They report a p99 of 3 to 31 times the calm's, but a missed target fails no test | Not run |
| `sponsors-kept`: a silent sponsor is never replaced | `sponsors-die` | Not run |
| `one-clock`: a client takes its node's clock for its own | `clocks-apart` | Not run |
| `permits-by-date`, if it heeds only leaps forward | `clocks-wander` | There is none |
| `leaves-unannounced+no-neighbour` | `rolling-restart` | Not run. A real node takes longer to start, so it may well fail |

### Drills without a twin

`starved-nodes`, `late-answers` and `dead-cell` pass on virtual time, but no planted bug made them fail.
`overload`, `overload-large`, `greedy-readers`, `heavy-load-faults`, `memory-cap`, `full-disks` and `disks-fill` need real processors, memory or disks.

A real drill may leave CI only once someone who did not write its twin has checked that. [Twenty since have](checking-the-twins.md).
