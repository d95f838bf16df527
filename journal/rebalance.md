# Evening out a pool

## The problem

Three controllers that joined three others held nothing after 45 s, and each failover left its heirs with more. An application could not do better by handoffs, since a controller may not list its pool.

## Where the plan lives

| Option | For | Against |
|---|---|---|
| Each cell evens out its own records | No coordinator | A standby is attached to few cells, and no cell knows what it holds elsewhere. Every member would have to attach to every cell |
| Cells keep wishes, "a gives b 300", and their leaders recall as in a drain | It reuses the drain's pace | A wish outlives the pool that it was made for. It must expire, follow moving homes and be called off. The planner cannot know which counts the bundles and prefixes allow, so it would need a round for each refusal |
| **The caller's node reads lots and names each move** | No saved state. A move names its fence, so a late or repeated one does nothing. To stop is to hang up | Three round trips for each step, and the node remembers a hash of each key that it has moved |

Only the last was built. Cells count a recalled record as its next owner's, so a step can plan while the last one's records are on their way.

## Two passes

The first pass moves a lot only if neither side passes its share, so nobody both gives and takes, and the moves are as few as can be.
That alone leaves 600, 300 and 0 if the third controller may hold none of the keys. Later passes make any move that lowers the sum of held² / capacity, and end at 450, 450 and 0.
They run only if the pool is still more than 1% off. Starting with that rule would pass records along chains of controllers.

## What a moved record is

The proposal was to end failback for whatever moves. That would also have freed the heir's capacity without using the next owner's, so a pool would have seemed to gain room by being rebalanced.
An inherited record therefore stays inherited. One whose first owner is back and waiting for it is left to the failback.

## Speed

Six nodes in three regions, 80 to 120 ms apart, with the controllers and the delay line on three cores. One controller gives half of its records to a neighbour. Each figure is one run.

| Window | Records moved | Time | Records a second |
|---|---|---|---|
| 128, doubling up to 8,192 | 100,000 | 12.7 s | 7,900 |
| 128, growing fourfold up to 2,048, then doubling up to 16,384 | 200,000 | 19.0 s | 10,500 |

With the first, nothing was on its way at most censuses: a step's three round trips, about 0.7 s, set the rate. With the second, thousands were. The census and the reading of lots could share a round trip, which was not tried.
The scene of the problem now takes 2.8 s, and ends with 1,000 records at each of six controllers.

## What went wrong

- **A rebalance would have yielded to itself.** A node takes a page of unasked grants for a failover, and a cell takes the first writes of inherited records for one. Both then hold chores back for up to 15 s. So a lease remembers that it came by a rebalance. A record has no byte left, so that is one of its shared traits.
- **Every tenant saw every other's controllers.** Nodes put `/`, the prefix of no key, at the head of each session's list, and `limits.Meet` finds that it meets any prefix that holds in all homes. The test with two certificates showed it.
- **A quiet pool with bundles ended with "repeat the call".** A large bundle had overshot, and only records that had just moved could have made up for it. That is now an error only if controllers came or went.
- **At first it never yielded.** The test with stand-in cells passed, but a run through a region's loss went straight on. Loading a cell's state had dropped the hook through which it asks for the replica's load.
  The first guess was a census that had waited for a lost leader, and so had old word from the other cells. That can happen too, so the pages of lots now say whether a failover has begun.
  With both, a run waited from 1.7 to 4.5 s after the loss, and what it had recalled just before still moved. The table's runs are from before this. The second took 19.4 s when it was repeated.
