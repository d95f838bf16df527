# Recoveries of several cells lost homes that had survived

Found by an independent model-run test, in three forms.

| Case in `cases/restore/` | How it showed | Cause |
|---|---|---|
| `second-recovery-takes-unmoved-copy` | A second recovery served a copy from before a move, and the first, when resumed, skipped the home | A survivor's serving copy was never compared with a salvage |
| `redirected-recovery-hides-later-copy` | A home was closed as lost, though the survivor had every write | A copy was compared with the retirement's floor, which another `--to` raises |
| `chain-of-lost-cells-drops-home` | A plan dropped a home, with a warning, where another order would have kept it | A chain of waiting cells was taken for a cycle |

**Fix.** A retirement records the epoch of each copy in its salvage, and a survivor's copy gives way only to a later one.
A home is dropped only if the cell that it waits for waits for this one, directly or through others.

**Rejected, by reading.** Comparing serving copies with the floor too would drop a home whose move ended just before its old cell was retired.
Refusing every recovery while another is unfinished would block the recovery of a lost target.

**Cost.** One number per salvaged home in the root's map. Not measured.

**Tests.** The cases, `TestARecoveryTakesTheNewestCopyThatSurvives` and `TestAChainOfWaitingCellsIsNoCycle`.

**Left open.** A true cycle still dropped a home, [until later](cycle-of-lost-cells-drops-home.md). Not tried: a survivor that returns with a later copy after an earlier one was recovered and served.

**A failed attempt.** The salvage's claim first had the old copy's epoch, and tied with a stale map's, so the plan called the home lost. The Go test showed that; the cases did not.

**A fourth form.** The finder also reached the first form by interrupting `move-home`. That case had to catch the home frozen, and then beat the region's next look at its cells, and gave no verdict on busy cores.
`second-recovery-after-interrupted-move` now keeps the regions' quorums away until the cells are lost, so it has no race. It fails on the program from before this fix, and passes since.

**Since 0.6.0** [one rule](../retiring-cells.md) replaces this fix and its tables of tests.
