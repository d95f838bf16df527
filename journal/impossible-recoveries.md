# What no recovery protocol can do

Five failures were candidates for a fix and turned out to have none. Each argument finds two histories that the deciding machines cannot tell apart,
in which the promises demand opposite things. A model-made study gave the first four in outline; they were worked through again here, with the limit of each.
[The promises](../docs/promises.md#what-the-promises-assume) state the assumptions that follow.

Throughout, A to E are the voters, any three may commit, and promises 1 and 2 may use no clock.

## A split during a change of voters

F replaces E. Split the sites into {A, B, E} and {C, D, F}. Before the change the first side must serve, after it the second, and never both.
Let the split fall after each message of the change in turn. If one side served in every such history, there would be two neighbours in which different sides do.
They differ by one message across the split, and its sender's side cannot tell whether it arrived, so that side does the same in both. It cannot, so in some history neither serves.

**Limit:** this says that the moment exists, not how long it is. It is [about four round trips](bugs/split-during-change-of-voters.md).
`disks/split-during-change-of-voters` aims at it, and checks that at most one side grants and that the heal ends the stall.

## A crashed disk that nobody can prove

1. A and B go away. C crashes and returns on its own disk.
2. A, B and C commit a write while D and E are cut off. A and B go away. C crashes and returns on an image from just before the write.

C's disk, and all that D, E and any witness behind the cut have heard, are the same. To serve in the first is to lose the write in the second, with one faulty disk.
A witness that must hear of each write first only moves the stall to its own absence, since three voters must be able to go on alone.

**Limit:** it assumes that nothing at C survives the crash and escapes the image. Shared memory does so for a process's crash, and [a second device](durable-marks.md) for a power cut.
It also says nothing of a cell that has had time to do without A or B. So `failover/reboot-after-region-loss` stays a known issue: the 5 s can still shrink.

## A whole old membership behind a cut

1. A to E lose power, and return cut off from the fleet. They must serve, since a cell needs no parent.
2. The five are imaged. The group moves to other sites and goes on. The five return on their images, cut off.

They hold the same disks and hear the same messages.

**Limit:** the second history needs every voter that helped to end the membership to have forgotten it, and those are a majority. That was not so before 0.6.0,
when [new disks at former voters](bugs/one-old-disk-revives-former-voters.md) counted as forgetting for ever. Now a disk forgets only until it has the maps.

## A voter restored with its memory

1. C is paused, and A and B go away. C wakes. C, D and E must serve.
2. C is imaged with its memory. A, B and C commit a write while D and E are cut off. A and B go away, and C is restored.

Every bit inside C, D and E is the same. Only the hypervisor knows, and could say so by a generation ID. That was not built: it could not be tested here.

**Limit:** the study took this to cover every such restore. It covers only those where D and E heard nothing from C since the image. If either saw C apply
a later entry, its [high-water mark](bugs/vouch-accepts-disk-known-old.md) now makes C give up its vote. That narrows the hole and does not close it.

## A wrong vouch

The two histories of [the crashed disk](#a-crashed-disk-that-nobody-can-prove) stay equal if an operator vouches for C in both. The command exists to restart the first, so it restarts the second, and that loses the write.
`media/vouch-accepts-recent-image` is the second, and its control the first.

In the first an owner's lease goes on. So it does in the second, although the lost entries may have ended it, and it writes again under a fence that is older than a lost grant's.
Only ending every lease at every vouch would avoid that. We kept the leases, since a true vouch promises to lose nothing.

[New fences can be kept above the lost ones](bugs/vouch-accepts-recent-image.md), because the first history does not mind a gap. That fails if the image is from before an earlier vouch of which no present voter has heard.
Both recoveries then have the same input, and so the same fences, [as two restores would](fences-across-restores.md).
It also fails if the lost entries raised the fences themselves, as a home does that arrives from a cell with higher ones (`media/wrong-vouch-after-move-lowers-fence`, found by an independent model-run test).
No fixed step covers that, since the other cell may have taken any number of them, and it need not be reachable. A counter for each home would. It was not built: moves, backups, feeds and recoveries all rest on the cell's one counter.

**Limit:** all of this needs a word that is false. Without one the group waits, and with [durable marks](durable-marks.md) nobody is asked.
