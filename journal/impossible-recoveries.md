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
The lost entries may have ended any lease, so only ending all of them at every vouch would avoid that. We tried it, by withdrawing each held record as an era begins.
`TestAnOperatorsWordRevivesABareMajority` then failed: since 0.4.0 an owner writes on after a true vouch. No design can have both, and we kept what holds for a true word.
[A second attempt](bugs/wrong-vouch-revives-lease.md) was undone too.

[New fences can be kept above the lost ones](bugs/wrong-vouch-after-move-lowers-fence.md), because the first history does not mind a gap.

**Limit:** all of this needs a word that is false. Without one the group waits, and with [durable marks](durable-marks.md) nobody is asked.

## Fences after a leap that left no trace

A restore whose ledger is right must pass every fence of the cluster before it, whatever the clocks say. So it starts at least S above that cluster's start, where S bounds all that a cluster may use.
Restore one backup n times within a minute, with a right ledger: the last cluster is at least (n - 1) S above the first. Then restore it with a copy of the ledger from before the first.
Its inputs are the first restore's, but for a minute on the clock. To be higher even for n = 2, fences must rise by S a minute. With S = 2^44 and fences below 2^53, that lasts under nine hours.

A smaller S does not help, since n can grow: any rate that lasts a century is outrun by enough leaps in a row. Leaps could be made to wait for the date, but a clock that was once ahead would then bar every later restore.
And if the clock may be wrong too, the inputs are the same, and so are the fences. Vouches are like restores, with S = 2^26 and an old image for the old ledger.

**Limit:** this shows that some histories must fail, and not which. A design with smaller steps would cover more of them. Ours cannot shrink, since released versions give a generation its meaning.
The reviewer below wrote this argument, and [another model has checked it](checks-of-0.7.0.md#two-arguments).

## A review

This is a model-made review, by a model that wrote none of the arguments in the table. It looked for a design that tells each pair of histories apart, or that serves both.

| Argument | What was tried against it | Verdict |
|---|---|---|
| A split during a change | Changing one voter at a time. Four or six voters split evenly, so neither side serves then either | Holds |
| A crashed disk | Writes to four of five, or a witness: both stop a bare majority. The disk's last date: the image can be a moment old. An earlier answer of A or B: they are away | Holds, if D and E are cut off for as long in the first history as in the second |
| A whole old membership | A lease from the parent, or a limit on a disk's age. Both stop the first history, in which the power can be off for as long | Holds |
| A voter restored with its memory | Taking a jump of the clock or a broken connection for a restore. A pause gives both. `media/restored-memory-votes` copies files, which their inodes would betray, but a real image keeps those | Holds without help from outside the image. A hypervisor's generation ID would fix it where there is one, so it is not impossible there |
| A wrong vouch loses writes and revives leases | Refusing the vouch, which also refuses the true one. Ending all leases | Holds for writes. For leases it holds only as long as a true vouch keeps them |
| A wrong vouch lowers fences, since two vouches have the same input | The date is an input too, and so are the other cells | **Refuted**, and [fixed](bugs/wrong-vouch-after-move-lowers-fence.md) but for the section above |
| [A retired cell starts cut off](retiring-cells.md#stopped-voters-that-start-cut-off) | Letting clients carry the news. One that has been behind the cut all along has none | Holds |
| [A second founding](founding-on-named-disks.md#what-stops-a-second-founding) | A ticket that is used once: a copy of the folder has it too. One that expires: that narrows the time, and needs a date. The first founding must succeed without the other sites, from the same files | Holds |
| [A machine from before growth](bugs/machine-from-before-growth-serves.md) | Making every single site whose disk is from before 0.6.0, and has no mark, wait for one vouch | **Not impossible.** That is safe. But the same bytes are a single site that is upgraded by a reboot, which must open by itself (`TestReleasedFolderOpens`). And a whole image also has the old program, which no fix reaches |

## A second review

This one is model-made too, by a model that wrote neither the arguments nor the first review. It is reasoning, but for the runs that it links.

| Argument | What was tried against it | Verdict |
|---|---|---|
| A wrong vouch loses writes | Asking the sponsors and the owner's node, which are no voters and have seen log indexes. They can all be at the sites that are away | Holds. Asking them would narrow it, and was not built |
| A wrong vouch revives leases | Its premise, that a true vouch must keep them. The requirements do not ask that | **A choice,** which [we tried the other way, and undid](bugs/wrong-vouch-revives-lease.md) |
| A voter restored with its memory | A counter that C must raise at D or E for each write. Then A, B and C cannot commit alone | Holds |
| A whole old membership, and a retired cell that starts cut off | Having the client's node bring its maps. It can be one of those on images | Holds |
| A second founding | [Images from within the founding](bugs/reinstalled-founder-stops-founding.md#images-from-within-the-founding) | Holds, and reaches further than the manual said |
| Fences after a vouch | A counter for each home ends the case of a lost arrival, but not that of two lost vouches, which gives the same numbers. Refusing while some cell is silent only asks for the same word again, with `--force`. A date that outruns a step in a minute uses up its 2^42 fences in 46 days | Holds for some history. **The lost arrival is not impossible to fix.** It needs the counter in every export, backup and recovery, and was not tried |
| Fences after two forgotten restores | Taking the generation from the date. With 511 until 2060, each lasts 24 days, and restores come in runs | Holds |
| [A machine from before growth](bugs/machine-from-before-growth-serves.md#behind-a-cut) | The wait for a vouch was built and run | It works, and stops every single site of a released version that is upgraded by a reboot |
| A crashed disk, and a split during a change | Nothing beyond the first review | Hold |
