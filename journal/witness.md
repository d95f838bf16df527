# A witness as the sixth voter

## The problem

[Six full voters](six-voters.md) keep promise 3 through a reboot near a region's loss and through a split that moves. But they add a fifth to all bytes.
[On real machines](new-layout-on-real-machines.md) the calm went from 64% to 73% busy, and the burst was slower than with five. Their spare voter showed no gain.

The sixth voter's copy is not what keeps the promise. Its memory is: after a region's loss and a reboot, three voters with proof must be able to say that no later write exists.

## The options

| Option | Verdict |
|---|---|
| Six full voters, of which one may be benched | Lost, as above. `experiments/six-full-voters.patch` brings it back |
| A witness with a log of terms and indexes | Not built. It costs a message and a sync for each round, a probe after each election, and a snapshot once the new leader has dropped that log |
| **A witness with one position in place of a log** | Chosen. It can jump, so it needs nothing in the calm and is never behind |
| The leader tells it of an entry once three full voters have answered | Two round trips for each commit after a region's loss, and at least two commits are on the failover's path. Kept for a lost datagram or a broken link |
| The leader tells it at once | One round trip. But it may then know of an entry that no survivor has, and cannot tell that from a rebooted disk's loss. Spin's variant 22 |
| **The full voters tell it of their own syncs** | Chosen. One round trip and one more sync |
| After a region's loss, bench the witness | Our first plan. That leaves `2-2-1` with three survivors, which one reboot stops. Benching a lost voter too leaves four, which a moving split stops |
| **Keep all six, and bench only a witness that is silent** | Chosen. A failover then has no change of voters on its path, where six full voters had two rounds of one |

To note a position is to acknowledge every entry up to it, and the witness votes for no log behind it. So safety is Raft's, whatever the witness is told.
Only liveness rests on the rule that it notes what three full voters have synced in the leader's term.

## Who is the witness

The last of six desired voters. So maps have no new field, and the planner keeps a witness that stays in the last place.
A group is founded with six full voters, since founders must agree whatever their release. One entry then appoints the witness, and the same path converts a fleet of six from 0.7.0.
The way back is a bench, an empty disk and a whole copy.

## What the simulator found

Three of the first 1,000 seeds failed:

- A voter had applied its own appointment, and the next leader had not. It refused that leader's older checkpoint, and the leader could not commit without it. It now uses its own.
- A learner that was no longer desired as the witness deleted itself while the leader promoted it. It now stays while it is a member.
- [A new identity lost its appends to the old one's](bugs/old-identity-displaces-appends.md). That bug was older.

The scripts found that a write after a region's loss took a round trip and two thirds. The leader's neighbour was given its entries late, as it had time to spare, but the witness waited for its sync.

## Figures

    kestrel drill region-dark --sites 5,8,4 --records 85000 --writes 1000 --warmup 0s --calm 1s --fault-for 1s --voter-spread 2-2-2

One cell of 25,000 records is lost. The two spreads ran in turn on four cores of a busy machine. The first three runs of each had `--warmup 1s --calm 4s`, and give the calm's figures.

| | `2-2-1` | With a witness |
|---|---|---|
| Write gap p99 of those three, s | 3.32, 2.72, 2.77 | 3.26, 4.43, 2.85 |
| Of four more | 2.59, 2.81, 2.63, 2.59 | 2.69, 2.59, 2.59, 2.61 |
| The calm's bytes, kB/s | 3,780, 3,749, 3,822 | 3,650, 3,849, 3,880 |
| Its packets a second | 3,507, 3,834, 3,803 | 3,445, 4,198, 4,451 |
| Of those, datagrams between regions | 563, 593, 601 | 631, 636, 632 |
| Its nodes' cores | 0.71, 0.99, 0.93 | 0.64, 0.95, 0.98 |

We did not trace the 4.43. Its calm was slow too. Before the witness rested, its leader exchanged ten datagrams a second with it, where all five full voters now exchange under six.

`density/far-voter-falls-behind` offers 600 writes of 16 KiB a second to nodes of 256 MB. Six full voters saved about 300 and gave no verdict. With a witness it passes, and the first grant came after 2.2 s.
Spin checks the witness in up to 9.8 million states, and rejects five broken variants.

On 264 machines, the groups' datagrams nearly doubled while a region was dark. By our reading, any late commit had all five full voters tell the witness of each sync, and on busy machines most were late.
That now takes two silent voters. With fewer answers and no needless heartbeats of Raft's, a simulated witness has 542 messages for 102 commits, where it had 744. That was not measured again on real machines.
There the expiry committed at 1.81 s, against 1.58 s for five voters on a smaller and quicker fleet. The witness's sync follows its neighbour's, and we have no way to overlap them.

## The price

- A calm write waits for four full voters. If the witness's region is the nearer one, the leader counts on the witness only where that saves a quarter of the time, since each round then costs four datagrams.
- After a region's loss the cell needs all three full survivors, as five voters do. Six full ones needed three of four.
- If the near region is lost, the first commit waits until two voters have been silent for 240 ms, and then for the far round trip.
- A write may be on three disks, where six full voters had four. If two of those are away and the third has gone back, the witness stops the group. That is three faults, which five voters would answer with a loss.
