# Twins of the cases that only drop or delay packets

CI runs all 128 cases of `failover` in real time, two to every four cores. Many of them judge a timer against the 15 s, with a second or two to spare.
24 now have a twin on [virtual time](virtual-time.md), and each twin has failed on a planted bug.
[An independent check](review-of-the-witness-and-twins.md#the-twins-of-cases) found that seven may stand in for their cases. There `blips-delay-failover` passed on its bug, in four runs of four.

## The options

| Twin of | Verdict |
|---|---|
| The audits | Not built. Their actors, faults and log are built on real processes. Of CI's ten, `outsiders` and `languages` run Python or Java, `rollout` runs two builds, and the rest kill nodes or change disks |
| The Python cases themselves, in step with a virtual fleet | Not built. They call `nft` and `sh` and start threads, so each would need changing, and a case may not be changed |
| **The cases that use only `wan.py` and its Go controller, written again in Go** | Chosen. One fleet and one controller serve all, and a twin is about a dozen lines that follow its case step by step |

The virtual network gained a firewall, which is a function of a packet's ends, protocol and size. Blips are a rule that looks at the time.

## What differs from the case

- A twin is a second copy of its case's steps and limits, so only reading shows that they agree. A drill's twin shares its code.
- A step takes no time. So a fault comes at nearly the same phase of the renewals and touches in each run, where a real run meets them at random.
- `kestrel get`, `locate` and `status --check` are the client's calls, from a new connection on the same machine.
- A failed set-up fails the twin. The runner would try the case again.
- A twin with several rounds or verdicts stops at the first that fails. None has the case's control.
- `first-read-after-tcp-loss` finds its voters through the last site, and the case through `r0-s1`.
- The blips of `blips-delay-failover` never end, and the case's end after a minute. Both stop looking after 45 s.

## The twins

All passed in each of 12 rounds. A round takes about 75 s of processor time. The seconds are the least and most of those runs, against a limit of 15.
`experiments/twincheck/check.sh` plants the bugs, each of which was tried once.

| Twin | Seconds | Fails on | The bug |
|---|---|---|---|
| `cut-waiters-fail-one-by-one` | 13.3 to 13.6 | `heirs-unchecked` | No padded page tests the waiters. This undoes the case's own fix |
| `blips-hide-stalled-owner` | 10.0 to 10.2 | `blips-excuse-for-ever` | A missed probe is always excused. So does this |
| `owner-cannot-write-to-its-node` | 6.9 to 7.1 | `stall-untold` | A client never probes its path. So does this |
| `cut-heir-with-long-ttl` | 12.8 to 12.9 | `stall-untold` | |
| `cut-standbys-take-turns` | | `stall-untold` | |
| `cut-sites-fail-one-by-one` | 6.2 to 6.9 | `narrowness-unseen` | A node never finds that it loses large packets |
| `cut-standby-starts-anew-at-neighbour` | 5.1 to 5.3 | `narrowness-unseen` | |
| `tcp-loss-then-division` | 10.7 to 11.6 | `only-withdrawals-expire` | A permit never runs out |
| `standby-excuses-cut-owner` | 10.6 to 11.5 | `only-withdrawals-expire` | |
| `cut-owners-excuse-each-other` | 8.0 to 10.3 | `only-withdrawals-expire` | |
| `long-delay-keeps-leases` | 11.0 to 12.2 | `only-withdrawals-expire` | |
| `blips-delay-failover` | 9.9 to 11.6 | None | A second check saw it pass with `only-withdrawals-expire`, four times of four |
| `grant-never-reaches-heirs-site` | 3.3 to 4.1 | `narrowness-unseen+only-withdrawals-expire` | Either alone passes |
| `small-packets-keep-leases` | 10.9 to 12.3 | `narrowness-unseen+only-withdrawals-expire` | Either alone passes |
| `deaf-region-beside-blips` | 6.4 to 8.0 | `deafness-unseen+only-withdrawals-expire` | A node that hears nothing keeps its sessions alive |
| `grant-stuck-at-stale-replicas` | 1.6 to 2.8 | `nearest-only` | A node asks no voter but the nearest |
| `first-read-after-tcp-loss` | 2.5 to 4.4, of 7 | `nearest-only` | |
| `heir-unheard-by-leader` | 1.6 to 1.8 | `no-handover+leader-only+no-proxy` | Nothing goes round a broken link |
| `grant-never-confirmed` | 1.6 to 1.8 | `no-handover+leader-only+no-proxy` | It fails before its verdict, as the waiter cannot queue |
| `standby-stays-at-cut-node` | 1.6 to 1.8 | `no-neighbour` | A client tries no other node |
| `owner-stays-at-blocked-node` | | `no-neighbour` | |
| `returns-to-broken-node` | | `sponsors-required+no-neighbour` | And a node gets no permit without sponsors |
| `outage-within-ttl-evicts` | | `hasty-sponsors` | Sponsors wait a third of the TTL |
| `healed-split-evicts-long-ttls` | | `no-patience` | A cell blames sessions for its own outage |

## What failed

Three more twins passed, but no planted bug made them fail, so we deleted them. Their cases were not run on those bugs.

| Case | Bugs that its twin missed |
|---|---|
| `slow-owners-excuse-each-other` | Even `no-expiry`. Someone may act after 3.1 s, so it must be the owners, whose nodes ask for more time |
| `flapping-region-writes-on` | Even `no-expiry`, since the owners' writes pass between the flaps |
| `leaders-tcp-loss-evicts-long-ttls` | `short-permits+no-patience`, `nearest-only`, `leader-only+no-proxy` |

**Wrong guess:** that undoing a case's first fix would fail it. `stall-ends-unproven` passed `cut-standbys-take-turns`, `lag-unseen` passed `grant-stuck-at-stale-replicas`,
and `no-handover` passed `grant-never-confirmed`. Later rules seem to cover each of them.

A loop that never waits stops virtual time for good, and `leader-only` seems to have made one. Only the test's own timeout ends such a run.
