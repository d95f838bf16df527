# A review of the witness, the twins of cases, and the tests that changed with them

A model-made review of `24ac9515` to `e128f910`, by a model that wrote none of it. Verdicts come from reading, unless a run is named.
It read the witness closely. Of aliases, realms, placement, streams and search it read only the changed tests and some of the docs.

## The witness

**One bug:** [a damaged stamp and a reboot made a witness's node panic](bugs/witness-reads-missing-log.md). That is fixed.
No way was found to lose an acknowledged write, to elect a leader without one, or to stop a cell that has a working majority.

| Tried | Runs | Result |
|---|---|---|
| Seeds 500,000 to 500,599 of `TestSixVotersAtRandom` | 600 | Passed |
| A split that moves, in eight orders of two or three regions that the tests do not play, at 24 phases | 192 | The cell always answered within 12 s |
| The loss of the near region or the witness's, and each survivor back on an old disk, at 16 phases | 128 | A write was always saved within 12 s |
| Six real nodes of 0.7.0 with `2-2-2`, upgraded one by one under load. Then each region is killed, and then all nodes | 1 without `finish-upgrade`, 1 with | No write was lost, and no fence repeated. Witnesses were appointed only in format 8 |

These remain:

- **Almost all cases run with five voters,** which is how the panic was missed. No case upgrades a fleet of six into one with witnesses.
- **A witness whose disk hangs is not benched,** since it is not silent. It shows as unable to vote within 10 s. Until its parent replaces it, the loss of another region stops the cell, as it would with a hung survivor of five.
- By reading, a witness learns of its promotion only from a leader. If that leader's region is lost first, it has no proof to give in a recovery election. That takes a reboot too, within a round trip of a change of voters.

## Tests that changed

### Weaker

| Test | What is no longer shown |
|---|---|
| `TestFirstWritesWaitForNoOneOfFourSurvivors`, `TestARegionsLossDoesNotWaitForAVoterThatIsFarBehind` and `TestALeadersCrashBenchesNobodyAtOnce` are deleted | That the default spread does without one survivor of a region's loss. It [no longer can](witness.md#the-price). No release had that |
| The tests of passing a voter over use `1-2-2` | Anything of the default spread, which now has no voter to spare in a failover |
| `TestAWriteBehindOneThatAddsAnAliasKeepsItsPlace`, which was new, moved to virtual time | That its last alias resolves. No planted bug has been tried on it |

No case has joined the known issues' list. But the manual now says that three cases which must pass [can fail on full cores](cases-under-crowding.md#what-still-fails-on-full-cores). The earlier build was not run there, so it is not known whether that is new.

### Changed after a failure, and as strict

| Test | Why it is |
|---|---|
| [The cost of a plain node](bugs/growth-test-at-its-limit.md), with 24 and 48 cells | It fails on about 0.31 connections for each cell, and did on 0.33. A node that connects to every cell had 73 and 126, and failed it. Growth that ends by 24 cells now passes |
| The history of aliases | Its checker blamed a deletion on the first delete under that fence, even if that had been refused. It now prefers one that could have applied. A refused write that applies, or an acknowledged one that does not, still fails it |
| `TestAnOwnerLeftWithAnOutdatedVoterIsConfirmedOrReplaced` | Only its set-up repeats a request. Its limits are the same, and its old seed is among the 20 |

### Others

- **The steward's model.** No old limit changed. The planner was tuned on the one seed that its new test plays. Seeds 2, 3 and 4 kept the limits on copies too, with 282 to 289 early ones of the 304 allowed.
  Seed 2 missed the halving of the wait, from 17.4 s to 9.1, since its founding was luckier. The 31 copies between 40 and 60 s have no limit.
- **The simulator** counts a witness towards a commit, but fails if it notes what fewer than three have synced. It plays four times as many seeds of six voters.
- **The drill's seating** gives a witness no weight. It still deals sites to machines by the founding's voters, which in the model [saves over half of the copies](fewer-moves.md#left). The table of transfers is in no verdict.
- **The audit** stops its controllers before it kills them, and no rule of its checker has changed. Spin has only gained variants.

## The twins of cases

Each of [the 24](twins-of-cases.md) was read against its case. All passed once without a bug, and each planted bug was replayed. No twin of a drill was altered.

| Verdict | Cases | Why |
|---|---|---|
| **May stand in** | `heir-unheard-by-leader`, `grant-stuck-at-stale-replicas`, `standby-stays-at-cut-node`, `owner-stays-at-blocked-node`, `returns-to-broken-node`, `tcp-loss-then-division`, `standby-excuses-cut-owner` | The same steps and limits, and a cut that lasts. Each failed on its bug in four runs of four |
| Not shown to bite | `blips-delay-failover` | **It passed on its bug in four runs of four** |
| | `grant-never-confirmed` | Its bug breaks only the set-up |
| Another scenario | `first-read-after-tcp-loss` | It finds the voters through another site, and reads without the command line |
| Faithful, but the case tests the kernel's packets | `cut-heir-with-long-ttl`, `cut-waiters-fail-one-by-one`, `cut-standbys-take-turns`, `cut-sites-fail-one-by-one`, `cut-standby-starts-anew-at-neighbour`, `grant-never-reaches-heirs-site`, `owner-cannot-write-to-its-node`, `blips-hide-stalled-owner`, `small-packets-keep-leases` | What passes depends on how TCP cuts a stream up. Four of them [found bugs on crowded cores](cases-under-crowding.md) |
| Faithful, but the case tests the kernel's retransmissions | `deaf-region-beside-blips`, `cut-owners-excuse-each-other`, `long-delay-keeps-leases`, `outage-within-ttl-evicts`, `healed-split-evicts-long-ttls` | The drill `blips` stays for the same reason |
