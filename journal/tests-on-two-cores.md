# The README's tests on two cores

The README promised `go test ./...` in 11 minutes on two cores. On `166a123a` it took 47 minutes and failed. `make build` and the drill `region-dark` passed, in 6 s with a warm build cache and in 30 s.
The hypervisor withheld 20 to 50% of the time. Other tests and builds shared the two cores for much of the run, and 26 of 102 packages came from Go's cache.
The run used 47 minutes of processor time, so two cores of this kind need at least 24 minutes.

| Package | In that run | The two together, with no other work |
|---|---|---|
| `control/backup` | Stopped at 600 s | Passed in 763 s |
| `acceptance` | Stopped at 600 s, after one failure | Passed in 318 s |
| `lab/sim` | 578 s | |
| `lab/searchsim` | 529 s | |
| `control/admin` | 452 s | |

The failure was `TestWorkersStopBeforeTheNextOwner`, whose reads timed out while another test's imitated hypervisor took a further 40% of the cores.

No test hung. The backup's package has 70 tests, most with real clusters, and Go runs two at a time on two cores. The longest, `TestARecoveryKeepsHomesInTheirRealm`, takes 143 s.

| Option | Verdict |
|---|---|
| `-timeout 30m` in the README | Chosen. The limit is on a package's sum, and every wait keeps its own |
| Split the backup's package | Not tried. It saves no time, and four more packages are near the limit |
| More tests at once, or fewer seeds | Not tried. The first starves the clusters, and the second tests less |

## Tests that failed when starved

Twelve packages ran with `GOMAXPROCS=32`, as in CI, at a low priority on the two busy cores. Most ran only once or twice. `process/threads` ran so too.

| Test | Failure | Change |
|---|---|---|
| `TestALongCollectionIsForeseenButNotAllTheTime` | 28 of 30 runs, and none of 30 with two threads. While the marking thread had no processor, the heap grew on, and most looks foresaw a collection | It moves the runtime's goal instead of racing a collection. A new test counts the looks on a model heap. None of 27 runs failed |
| Four tests of `examples/subscribers` | One run of two. Chains were installed once or twice too often, as after a doubt, and one save was refused | With a TTL of 10 s instead of 3, neither of two runs failed. [A review](last-review-of-0.8.0.md) found that weaker, so we took it back, and they can still fail so |

## A whole run

`go test -timeout 30m ./...` passed on two cores of a quiet host in 28 minutes, at `740dbc27`. Go had cached the results of 15 of its 102 packages with tests.
