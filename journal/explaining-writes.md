# Explaining a write

## The problem

After a region's return, its writes took 206 ms in place of 83, and status said healthy. The only way to see why was to compare `locate` with the owner's site by eye. No metric had a label for the cell.

## The options

| Design | For | Against |
|---|---|---|
| Make a traced write | Exact for that one write | It needs a lease or a command of its own, and a viewer could cause commits. One sample says little |
| Add up the topology's round trips | Free | Blind to slow disks, links and machines |
| A histogram for each cell at every node | True tails | Nodes times cells series: 1.8 million, before buckets, for 3,000 sites |
| **The leader's recent means, and one timed exchange** | Nothing is written, and the fleet has one series for a cell | It misses a wait at the owner's own node |

The leader counts each frame's operations without decoding them, and adds up three times for each command.

## How near it is

`TestVirtualExplanationsMatchWhatWritesTake` holds it against the owner's own clock, with regions 80 ms apart:

| Owner | Its writes | The explanation |
|---|---|---|
| In the leader's region | 81.4 ms | 83.3 ms |
| In a region without a voter | 161.3 ms | 163.8 ms |
| In the leader's region, with syncs of 120 ms | 215 to 219 ms | 229 to 237 ms |

With slow disks it is too high, probably because the mean includes other writers' commands, which come in the middle of a sync.

On real processes, in five regions 80 to 200 ms apart, the command took 0.5 to 1.1 s.

## Wrong guesses

- We took the log writer's last write for the disk's time, and it showed 54 ms on a disk that takes under one. A leader keeps its own entries in a batch for most of the round trip. The sync is now timed from when the disk is given them.
- The proposal was to warn of a leader outside its cell's region. Leaders rightly follow their writers abroad, so status warns when the leader is outside its *writers'* region.
- In Chromium at a phone's width, the steps ran out of their card. No test of the markup would have shown that.
