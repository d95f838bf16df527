# A second look at majorities that do not serve

This is a model-made review, by a reader who did not write [the arguments](impossible-recoveries.md). It is reasoning only: no new model was checked. Each stall stays a known issue, and is no meaning of "majority".

## A reboot just after a region's loss, and a power cut with a voter away

**The argument holds, if a disk may go back without notice.** It is narrower than "no rule can do better": plain Raft serves in both cases, since it trusts every disk. Kestrel stalls because it promises that one restored image loses no write.

| Attempt to refute it | Why it fails |
|---|---|
| Tell a copy from the original by its files' inodes and times | An image of the device keeps them |
| Trust a disk whose log ends where its peers last saw it end | The write that matters is one that they did not see |
| Ask the owner, which knows what was acknowledged | It may have died with the region. That is the failover in question |
| Have a fourth voter acknowledge each write while all are up | Three must be able to go on alone, so the second history only lasts longer |
| The same, and trust a voter that was silent for less time than three need to go on alone | Promise 2 would rest on a clock. And that time must fit in the 15 s, which a real reboot seldom does |
| After a power cut of three voters, trust two whose logs agree | The third and one of them saved a write, and that one went back |

**Safe defaults.** Durable marks end both stalls, but need a device that is never imaged, which no default can know of. Six voters end the first on any fleet with two sites in each of three regions, and assume nothing.
They also end [the moving split](bugs/moving-split-stops-cell.md). So **the first stall is impossible to avoid with five voters, but five is a choice**, made for [the cost of a sixth](voter-spread.md#six-voters).
We did not change it: six have not run on a large fleet, and existing clusters could follow only by a restore. No number of voters ends the second stall, since after a power cut none has proof.

## A split during a change of voters

**The argument holds, and needs no faulty disk.** It has one gap: it takes for granted that after the change the new majority must serve. A design that never changes voters avoids the stall, but then never repairs, and the third death stops it for good.
Adding and removing one voter at a time passes through six voters, where the same split is three against three. That keeps the promise's words, since neither side is a majority, and serves nobody more. An arbiter is one more site, and may be on either side.

## A recovery while an unrelated cell is down

**The refusal is needed while moves need no parent.** In one history the lost cell still had a home. In the other the home had just moved to the cell that is now cut off, which serves it behind the cut.
All who can be asked may have seen the same, so to recover it in the first gives it two servers in the second. [Noting each move in the root](retiring-cells.md#options) would lift that, and would stop moves whenever the root is down.

## Six voters by default: a trial

A further model-made review, by a reader who wrote none of the above, checked the arguments for [the reboot](bugs/reboot-after-region-loss.md) and [the moving split](bugs/moving-split-stops-cell.md). Both hold.
Each rests on one restored disk that nothing can expose, so a rule that serves there gives up promise 2. It then built the program with `2-2-2` as the default spread, and ran each case once.

| Case | Result |
|---|---|
| `failover/reboot-after-region-loss`, nine sites | Passes, in 8.4 s |
| `failover/moving-split-stops-cell`, five sites | **Still fails.** Six voters do not fit, so it gets five |

**The default stays five.**

- It helps neither fleets of five sites nor any that exists, since a group never changes its size.
- It would trade rare stalls for another. Five voters serve on one side of every split in two, and six on neither if it falls three against three. That keeps the promise's words, and serves fewer.
- It is not small. By our reading, `checkSpread` would refuse the unchanged topology file of a cluster of five that names no spread, so the default would have to depend on the cluster.
- Each failover's burst goes to one more replica, and full links are a known issue already. The drills and the rest of `failover` were not run with it.

No other safe default was found. Durable marks need a second device.
