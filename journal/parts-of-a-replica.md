# The parts of a replica

**Problem.** `core/replica` had 7,685 lines, and 358 methods on the one type `Replica`. Any of them could read or write any field.
A model-made review counted five jobs in it. Nobody could say what the failure detector promised, or test it without a Raft node.

## What came out

Counted just after the split, without tests. The planner of changes of voters, six more methods, then went to `members`.

| Package | Job | Lines | Methods |
|---|---|---|---|
| `replica` | Drives Raft; elections, recovery, steering, checkpoints, snapshots | 5,586 | 330, of which 278 on `Replica` |
| `detector` | Which peers are heard, gone or slow | 752 | 62 |
| `replication` | Batches, pacing, relays and copies | 918 | 44 |
| `serving` | Reads, waiting queries and pushes | 645 | 31 |
| `raftlog` | The log in memory and on its way to the disk | 375 | 23 |
| `lineage` | Runs and high-water marks | 243 | 20 |
| `members` | Majorities, twins and the recovery quorum | 219 | 14 |

The total rose by 1,053 lines: package comments, interfaces, imports, and one statement to a line. Each part has private state, its guarantees and its own tests.
Twelve planted bugs, two in each part, were all caught by that part's tests.

## Choices

- **The detector is told, and then asked.** Setters give it the time, the role, the voters and the strain. A pointer back to the replica would have saved those,
  and left the two as entangled as before. A peer knows its detector, so the replica writes `p.Heard()`.
- **`serving` and `replication` call back** through interfaces, because they send in the middle of a step and the order of messages had to stay.
  Returning lists of messages would be purer, but a reply describes the replica at the moment at which it is made.
- **Elections, recovery, steering and snapshots stay.** Each steps or replaces the Raft node and changes the identity. Their interface would be the replica itself.
  So `Replica` is still large.

## One meaning for each word

| Word | Keeps | Its other meanings are now |
|---|---|---|
| room | What an heir or a host may still take | A disk's *space*, a replica's *allowance*, a node's *memory* |
| hold | To have a lease, as `kestrel hold` does | A grant's *embargo*, a *batch* of appends, a *pinned* connection |
| carry | To take a session to another node | Appends are *relayed*; a home is in *transit* |
| `missedAfter` | The steward's 10 s | The detector's `TwoMissedAfter`, a stream's `presumedDeadAfter` |

`redeeming` became `regainingVote`, and `bygone` `formerCluster`. Names on the wire and on disk stay, such as `hold_us` and `Echo.Room`, and so do log messages.
`core/permit` still calls a sponsor's wait to answer a hold, and "holds" is still the plain verb in many comments.

## How we know that nothing changed

The simulator sums up every message and its time. Those digests were compared before and after each step in the cores, for 60 seeds.
For the step that took out `serving`, `replication` and `lineage`, so were those of all 1,376 worlds that the scripted scenarios play. None differed.
The comparison did catch one slip: the first version of the planner had a condition inverted, and would have benched no silent voter. The packages' own tests did not cover that, and now do.

Twenty seeds took 2.19, 1.74 and 1.66 s of processor time before the split, and 2.16, 1.86 and 1.68 s after. Each pair ran at once on two cores of a busy machine.

`deadcode` and `unused` found nothing to delete in the cores. A search for repeated runs of six lines found only imports, tables of constants, boilerplate and tests.
