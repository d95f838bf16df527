# A review of 0.7.0 before a redesign

Model-made, at `1cd84bd9`. **M** is measured, on one core of a busy machine; **C** is counted by pattern or on paper; **R** is only read.
Its advice is not all taken: `experiments/` stays, outside the build, and the disks and backups of every release keep opening.

## 1. Design

A newcomer finds the layers, and can follow a write by `architecture.md`'s six steps. Its failover names no file. That runs through
`permit/sponsor` → `register` → `patience` → `cell/permits` → `warden` → `lease/deal` → `replica/embargo` → `serving/pushes` → `stream/subscription` → `gateway/events` → `client/grants` → `stream/copies` (R; I read closely from `register` to `warden`, and `embargo`).
Files are short, but objects are not: `Replica` has 306 methods and `lease.State` 332. The product has 475 named durations (C).

### What resists change

| Place | Why (R, C) |
|---|---|
| **A replica owns everything:** `host/runner.go`, `disk/store` | Each has its own goroutine, Pebble, log, mark and heartbeats. Each append syncs at least 8 KiB (`wal.go:232`). No sync or datagram is shared among cells |
| **Capacity is divided among cells in advance:** `core/standby`, `node/standbys` | More cells make failovers slower: see the next table |
| **`lease.record`** | 39 fields. Values are read synchronously (`record.go`, `value`), and travel in grants, moves and backups. Expiry and aliases have no hook; each new field must be saved, moved, undone and backed up |
| **`replica` knows the burst** | It forges five kinds of Raft's answers and appends, and rewrites entries. "Burst" is in 58 files of 19 packages |
| **Liveness:** `permit/patience.go` | `mayBlame` rests on a dozen predicates and 29 fields a session. Strain is read in 52 files. Touches grow with sessions times cells |

Thirty real nodes on virtual time, so with unlimited processors (M, section 2's test with `-sites 10 -records 10 -sites-per-cell N`):

| Cells | Datagrams a second | Goroutines | Longest write gap, s |
|---|---|---|---|
| 6 | 1,400 | 3,500 | 1.67, 1.67, 1.67 |
| 15 | 1,850 | 4,000 | 1.77, 2.73 |
| 30 | 2,550 | 4,800 | 2.87, 2.61, 2.70 |
| 30, with 100 times the spare capacity (`-spare 100`) | 2,580 | | 1.68, 1.67, 1.68 |

Scarce capacity also tripled the calm's stream bytes, which was not traced. **Change the planning of standbys before cells shrink.**

### What has accreted (C)

| What | Lines | Advice |
|---|---|---|
| `experiments/`; its relays have 104 tests in CI | 23,600 | Delete now |
| Releases before 0.6.0: `probation`, `host/{stamps,alone,size}`, `lease/upgrade` | 640, and 93 of 128 `has()` tests | Delete, and require an upgrade through 0.7.0 |
| Burst: copied first writes and relay 619; sharing, preloading and the collector 365; warming 296; embargo 149; election shortcuts 105 | 1,530 | The first 1,280 should go if the burst is spread. Measure each |
| Undoing acquires: `cancel`, `voided`, `unanswered`, `unheard`, `decline`, `addressee`, `withdraw` | 1,090 | One rule: a grant is provisional until accepted |
| Clients' detectors: `scout`, `stall`, `neighbour`, `silence`, `move`, `outside` | 1,310 | Merge |
| Excuses: `patience`, `crowd`, `service`, `contest`, `retraction`, `width` | 510 | One budget |
| Parity copies of TCP | 430 | Keep only if still needed |

Switches are few, and copied text is negligible. What repeats is mechanisms.

### What to absorb (R)

| From | Theirs | Here |
|---|---|---|
| dragonboat, `engine.go:1304` | A worker steps many groups and saves all with one call; messages are batched by destination | One loop and one log for each node |
| CockroachDB, `storeliveness/fabric.go`, `config.go` | Support is between stores, with five durations. Its withdrawal wakes sleeping groups | One detector for each pair of sites |
| TigerBeetle | The simulator has the real client (`testing/cluster.zig:74`). Tests assert that a rare branch ran (`marks.zig`). A release names the oldest that it upgrades from. Expiry is an indexed, logged pulse (`state_machine.zig:1214`) | All four. Marks would show which excuses no test needs |
| oxia | Hooks on put and delete, in the write's batch (`database/db.go:61`). A pure balancer whose every move lowers a sum of squares. Whole servers under simulation | Aliases; balancing owners; the checks |
| etcd's raft | 7,900 lines, with 28 scripted scenarios | Scripts for permits and deals |

## 2. The checks

| Step, in turn | Minutes | Why |
|---|---|---|
| 63 drills | 8 to 19 (journal) | Each reserves 3 or 7 cores. One used 0.7 (M) |
| Nine audits | 9 to 11 (journal) | Three at a time, on 9 of 32 cores |
| 188 cases | About 9 to 18 (C) | Three took 28 to 43 s, and 9 to 17 core-seconds each (M). Each links its own programs |
| Linters, tests, races | The rest | Real clusters and 310 sleeps |

**The real node runs on virtual time already, but for its sockets and one clock.** `experiments/virtual-time.patch` adds 93 lines to the product, and a network of 341.
Nine nodes with TLS, gRPC, Pebble, real files and the real client lose a region (M):

    go test -tags virtualtime ./internal/lab/virtual -v

| Host | Virtual: longest gap, s | `drill region-cut --records 180 --writes 180 --calm 1s --client-tls` |
|---|---|---|
| Quiet | 1.832 to 1.835 in nine runs; 41 s pass in about 8 | 1.86 |
| All processes stopped for 2 s in 3 | 1.835 in three | 6.8; then **failed**, with 60 violations |
| Race detector | 1.835, no race | |

I had expected hangs on mutexes, and met none. The prototype has a small check, not the drills' checker. It does not replay by seed.
It lacks kills, pauses, congestion, packet sizes and processor cost. Kills need a store that can be abandoned. Pauses need a gate on each node's clock and sockets.
`threads` and `budget` are global, with 83 uses, so starving one node needs them passed in. Expect about 1,500 more lines (C).

1. Give `Scenario.Play`, `load` and `check` this back end. By their summaries 19 drills need only cuts and delays, and 15 more need kills. So do about 47 of the 128 failover cases.
2. Move a test only once it fails there on its bug's old code, or on a planted one. Assert datagrams too: they repeated within 1%.
3. Build the cases' programs once. Do not share fleets: set-up is short, and faults would leak.
4. Run all that is bound by processors first and together, in about 6 minutes. Then run the remaining real-time tests from one queue, at today's density, in about 13.

That is **about 19 minutes on a quiet host** (C). The remainder tests the kernel or overload, and will still depend on the host. Developers can run just the first part.

### Weak checks (R)

- `run.py:55` draws 40 of 743 cases by the commit's hash. The next commit drops a failed one 95% of the time. Always rerun the last failures.
- `run.py:98,165` retries a case that hangs or raises, even after its fault. Retry only before the fault.
- The 34 known issues pass whether they exit 0 or 1. CI never runs `--control`.
- `TestDrills` skips silently without cgroups or test disks. With `-drills.all` that should fail.
- Among 2,002 tests, a scan found none without an assertion.

### Ties to today's cells

About 105 Go tests and 72 of 892 cases name a cell, a size or a voter's position; 39 of those cases are in `restore`. Another 156 ask where a cell is or set its size (C).
With `Settings.Cells` giving each site a cell, **14 of 177 tests failed** in nine packages, and all 14 pass without (M). A panic cut `control/backup` short.

## 3. The manual

The guides are mostly true: every named test exists. But a fifth of its words are a logbook.

| Kind | Example |
|---|---|
| Diary | `performance.md` has only 0.6.0 and 0.5.0, with 29 rows of "Missed". `known-issues.md` has 81 rows and 78 links to the journal |
| Stale | `README.md:50` gives 3.4 to 3.9 s at 1,000 sites. 0.7.0 took 2.6 to 2.7 s, and **failed all three runs**. Line 11 says 11 minutes; the last record is 21 |
| Untrue | `operations.md:76-77`: the 48 and 40 MiB include 1 KiB a record (`steward/size.go`), so 41,000 empty records never move by themselves. Growth also stops at a cell for two sites |
| | `known-issues.md:3` says that its tests show the issue. Fifteen rows name one that CI expects to pass, or does not run |
| Compressed | `promises.md:40`, "after one within about 3 s of its falling to three of five"; `search.md:82`, "It is forgotten only if…" |
| Missing | The glossary lacks the code's *lot*, *touch*, *deal*, *seat*, *frame*, *embargo* and *steward* |

`journal/cell-size.md` ends by choosing cells of 5 and 7 sites. The code has 20.

## 4. Assumptions

Three assumptions about Linux and the libraries are wrong, and all predate `92e3fd7f`.
One shows to users: `TCP_USER_TIMEOUT` also ends a connection whose peer keeps its window shut, so a follower that pauses for 5 s is taken for a path that drops large packets.
The leader then sent it 930 packets for each MB, where it had sent 31, in 4 runs of 4. The other two:

| Assumption | The other side | Effect |
|---|---|---|
| `Widen` gives a node its threads before the burst (`internal/process/threads/threads.go:76`) | Go 1.26.8, `runtime/debug.go:96` and `proc.go:1569`: the call waits for a running collection, which has only one thread. By `debug.go:37` it also ends the updates that follow a changed CPU quota | Measured with 150 MB of pointers on one core: 163 to 175 ms during a collection, and otherwise 1 ms, three times each. The warning comes about 500 ms ahead. Apply `experiments/widening-waits.patch`, and run `GOMAXPROCS=4 go test ./internal/process/threads -run HowLong -v` |
| Raft's entries may be completed in place (`internal/core/replica/inplace.go:40`), and "Raft sees only whole entries" (`replication/copies.go:18`) | raft v3.7.0, `node.go:51` and `storage.go:63`, forbids changing them. `raft.go:659,822` count only the header, and `:1209` subtracts the whole | Only read. Copied first writes escape `InflightBytes` and `maxUncommittedBytes`, though `WriteBytes` still bounds them. It works only while Raft shares the entry's pointer, which no documented rule promises |

In newer code I found none (R): the log's padding, postscripts, Pebble's ingestion and errors, the guard's timers and pipes, and the clocks.
Little is hand-written that a library does. `inflow/server.go:110` asserts methods of gRPC's internal stream, so each upgrade needs reading.
