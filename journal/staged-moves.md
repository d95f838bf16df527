# Sending a home's values ahead of its move

## The problem

A dense fleet that split its cells [stalled writes for 2 s and put 10,000 to 39,000 leases in doubt](one-decision-for-a-node.md#in-turn-with-070).
A home was frozen while all its values crossed the target's log. An owner goes on believing for what is left of its TTL at the freeze, which is about 1.35 s.

`TestVirtualMoveOfALargeHomeCostsNoDoubt` moves the largest home of the grown fleet: 20,000 records of 1.2 kB, with 500 writes a second.
With the old freeze it shows that stall and those doubts. The dense drill itself was not traced.

## Options

| Option | Verdict |
|---|---|
| Let the old cell's permits cover a frozen home's leases | Not built. It would end the doubts at any size and distance, but not the stall, and it changes the rule by which an owner believes. It needs the model first |
| Clone the cell on its own voters, and move those by repair | Not built. Only a split could use it, and it needs a new way to found a group |
| A saved phase before the freeze, under the move's epoch | Rejected on paper. Recoveries and the model of moves would have to know it, and an abandoned one would spoil its epoch |
| **Stage the values as a cache at the target** | Chosen |

A stage has no epoch and promises nothing. A page of the frozen home names the fence and version of each value that it leaves out, and the target refuses it unless it has just that value.
The driver then sends the values after all. So a stage may be lost, late or dropped at any time, and the steps that decide a move are as they were.
A target that has never had the home keeps the stage under the kind of tombstone that a recovery's bar leaves.

The old cell's leader stages and then freezes, since a stage may outlast the caller's request. It sends three pages of 256 KB at a time, as a chore, and goes through the home again until under 512 KB has changed.
That also opens the connections' windows, so a staged move needs no padding. The frozen pages name each session's controller once, and take 82 bytes a record with the values that have changed.

## Gain

Each figure is one run. The round trip is that between all regions.

| Round trip; network | | Longest stall, s | Doubts | The whole move, s |
|---|---|---|---|---|
| 80 ms; virtual | Frozen at once | 1.30 | 0 | 3.3 |
| | Staged, two runs | 0.49, 0.37 | 0 | 4.5 |
| 170 ms; virtual | Frozen at once | 2.30 | 20,003 | 6.6 |
| | Staged, two runs | 0.87, 0.73 | 0 | 9.3 |
| 170 ms, 280 Mbit/s; real processes | Staged | 1.48 | 0 | Over 13.7 |
| 80 ms, 280 Mbit/s; virtual | Frozen at once | 18, and 2,840 failed writes | 19,999 | |
| | Staged | 1.29 | 0 | 7.9 |
| 170 ms, 280 Mbit/s; virtual | Frozen at once | 46, and 9,492 failed writes | 20,000 | |
| | Staged | 2.36 | 20,005 | |

The last four overstate it. A virtual stream has no congestion control, and they dropped 120,000 to 860,000 packets, where real processes dropped 595.

## What is left

On real processes at 170 ms, the pages left 50 ms after the freeze and were saved after 530 ms. The sessions had their leases again after 880 ms.

- **Round trips.** Each request goes to the old cell and the target by turns, and each miss is an entry in a log. The first that finds the home served is answered `TOO_OLD`, since it was made before the arrival.
  That is two or three round trips after the last page. An earlier horizon would save one, but it guards against attempts from a home's earlier stay, and we left it.
- **So distance still brings doubts.** A move that went on after its region had gone dark put 5,453 leases in doubt, with 170 ms between all regions. Its leaders and its heirs were then in different regions.
  The balancer's moves now yield to that: they are called off before the freeze if either cell lacks a voter or is failing over. An operator's move goes on.
- **Records.** The freeze still visits each, so the balancer moves no home of over 40,000. Only 20,000 were measured.
- **Narrow links.** A home of 54 MB took 30 to 45 s at 100 Mbit/s beside its cell's load. Once frozen, it was gone in 1.1 to 1.3 s.
