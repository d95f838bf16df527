# One library for the cases

**The problem.** Each model-run test wrote its own tools. So `cases/` had thirteen launchers, four delay lines, two name servers, and two copies of a load and its checker.
One word meant different things: `stop` was SIGKILL or SIGTERM, `cut` went one way or both, and `until` took its arguments in three orders.

| Option | Verdict |
|---|---|
| One fleet with one layout | Not tried. Packet sizes, addresses and where a rule drops are part of what the cases test |
| A shared core, and an adapter for each area's words | Not tried. No case would change, and no word would get one meaning |
| A shared core with one set of words, and each area's differences as parameters | Chosen. A script rewrote the calls from their syntax trees. The words are those of `failover`, none of whose cases changed |

The libraries went from 12,004 lines to 10,683, of which most are the cases' own Go programs.

**What became a parameter:** packet sizes, marks, how health is read, how often `until` looks, whether both ways of a cut begin together, and whether a verdict unwinds the stack.
So did the load's pace and mix, and three excuses that only the wider copy of the checker had.

**What changed:** the names of some devices, folders and firewall tables. Search's delay line was in Python. `KEEP` replaces three ways to keep logs.

**How it was checked.** For six launchers, the old and the new gave the same topology, node settings, addresses, routes and link settings.
Their shortest round trips agreed within 0.3 ms, and within 2 ms for `moves`. Then 637 cases ran, 14 at a time on four cores, and 609 passed.

| Of the other 28 | |
|---|---|
| 5 | Mistakes of the rewrite. Each ended without a verdict, and passed once it was mended. `lint.py` had found others before any run |
| 4 | Known issues |
| 1 | A [fault of the product](bugs/slow-disks-keep-late-owner.md#what-is-left) |
| 18 | Passed when run again, all but one on emptier cores. We infer that crowding failed them, and did not trace it |

Five of those 18 also ran 2 to 4 times more on full cores, and always passed: `disks/snapshots-fill-own-disk`, `second-snapshot-never-freed` and `split-during-change-of-voters`,
and `failover/cut-sites-fail-one-by-one` and `echo-evicts-small-writer`. So crowding alone does not explain those, and their first runs kept no logs.
In the first, a compaction had filled the disk while a snapshot was copied, and a minute later the voter was still catching up. That has since been [traced](bugs/slow-snapshot-fills-own-disk.md).

`failover/returned-voter-restarts-ttl`, which was thought to fail now and then, passed 13 runs of 13 in 10.0 to 10.7 s.
