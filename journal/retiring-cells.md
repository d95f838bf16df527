# A recovery hears from every other cell, or retires it

## The problem

`recover-cell` serves a lost cell's homes elsewhere. That is safe only if no other cell serves them, now or later. Until 0.5.0 it *inferred* that, from the maps, from survivors, from notes that
each move left in a parent, and from a flag on cells that had been seen since the notes began. Each inference had a hole, and each patch bred the next:
[a move without a record](bugs/recovery-serves-moved-home-twice.md), [a move that was called off](bugs/called-off-move-served-twice.md), [an arrival that never committed](bugs/uncommitted-arrival-served-twice.md),
[two moves under one epoch](bugs/second-noted-move-overlooked.md), [a move during the survey](bugs/held-home-served-during-move.md), [cells that wait for each other](bugs/cycle-of-lost-cells-drops-home.md).
One was still open: a note that is lost with its region. Nothing tells that from no move, so no further inference could close it. A model-made study of 0.5.0 proposed the rule below, with its Spin model.

## The rule

1. One root commit retires all the cells that are given up. The plan is refused while any other cell has no majority.
2. Every other cell commits a `BAR` for each unserved home: it serves the home, or it will never install, thaw or restore it below the recovery's floor.
3. Once all show the bar, the copy with the highest epoch and revision is served under the floor.

So each cell is retired, serves the home or is barred. Maps and survivors only choose which homes to ask about, and which copy is best. A wrong guess there costs a wait or an older copy, and never a second server.

The model has one recovery with one floor. The code needed five things more:

| Gap | What closes it |
|---|---|
| A last page lands between the survey and the bar. The home is then served under epoch 3, and every other cell has barred it below 2^35, so it could never move again | A cell that answers "I serve it" raises the home's epoch to the floor |
| A live cell has the best copy, frozen. Serving that and filling the target from the file, under one floor, would be two servers | The target is filled only once no cell shows a frozen copy. One is served in place only once it is the only one |
| Another `--to`, a lost target and a second recovery each had their own steps | Each is a new floor, whose bar voids the earlier attempt |
| Two recoveries that both list a home outbid each other | The newest copy goes on, and the other yields |
| "Every cell" needs a list. A region that is cut off could found a cell, move a home there, and be lost | [The root's log lists a cell](listing-cells.md) before its first home |

## Options

| Option | Verdict |
|---|---|
| More inference: note every move in the root | A commit for each move, no move without the root, and still blind to older releases' moves |
| Retire one cell at a time, and hold its homes until the others answer | As safe, and it is what happens if a cell falls silent later. But the operator would learn only after the irreversible step that more must go |
| Ask with a read | Spin rejects it, as does the simulation: a late page arrives afterwards |
| Use the existing `REFUSE` as the bar | It drops a frozen copy, which may be the last |
| One bar for a whole cell | It would stop the moves of all other homes, whose epochs are small |

The earlier fix had rejected this rule, for fear that it would stall the loss of many cells at once. Giving them up together answers that, and takes one watch of 12 s where each cell had its own.

## What it costs and deletes

A cell that has nothing to do with the loss, and has no majority, must return or be given up too. Each live cell commits one entry for up to 2,048 homes, and keeps a few bytes for each. That is not measured in a large fleet.
A move no longer commits to a parent, and needs none unless its target is new. A frozen copy whose target is retired is served by the recovery, and no longer by its own cell's guess.
Gone are the notes, the flag, the doubts, the proofs of arrivals and the order among waiting cells. Old entries with notes still apply, and raise the map's version as they did.
A recovery that 0.5.0 had left with one home half filled was finished after the upgrade, with all 400 records (one run).

## Checks

`models/retire.pml` holds, and Spin rejects its broken variants. `TestRandomRecoveriesServeAHomeOnceAndFromItsBestCopy` runs five real cell state machines, the real plan and the real choice of steps, with two operators at once.
Steps are late, lost and repeated, surveys are not of one moment, and a survivor is any earlier state. It does not run the calls themselves, nor fork a log; tables and cases cover those.

- **It found a livelock** in the first version, in 1 of about 3,000 seeds. One recovery had a copy, the other had lost the home, and each took a new floor to get above the other's bar: 31 floors in that run, of a generation's 500.
- **The first fix was wrong:** a recovery without a copy yielded to *any* higher bar, and so also to that of an `open-home` that had been interrupted. The home stayed unserved, within 60 seeds.
- 20,000 seeds now pass: 15,726 end served after one or more recoveries, 2,506 closed with no copy, and 1,768 need none.

| Planted bug | First run that fails |
|---|---|
| The cells are only read | 14th |
| An answer that the home is served leaves its epoch | 204th |
| The bar stops no restore; no install; no thaw | 696th; 728th; 1,289th, which is past the default 1,000 |
| No new floor after a later retirement | None of 4,000 |
| The revision is ignored; frozen copies are left | None of 2,000, in the first version |

The tables in `takeover_test.go` and `bar_test.go` have rows for those that the runs miss.

On real processes, `TestRecoveryInMidMove` found one more. A home that was served again from its frozen copy stayed frozen in its next move, since the cell's leader drove one move for each home,
and the old driver still waited for the lost target. It now drives one for each epoch.

## Stopped voters that start cut off

A retired cell's voters, started where they reach only each other, serve again. No rule can prevent that. Take two histories: in one they lost power and the network split, and in the other the operator also recovered the cell meanwhile.
Their disks and every message that they get are the same. The third promise demands a grant in the first, with no parent, and the first promise forbids it in the second.

| Idea | Why not |
|---|---|
| A lease from the root | Cells would stop whenever the root is out of reach |
| Wait for a parent only after a reboot | A cell would not survive a power cut during a split, and a process that restarts without one would still serve |
| Revoke their certificates | The list cannot cross the cut either, to them or to their controllers |

Only something done at those machines tells the histories apart. So wiping is a numbered step of the plan, and the command ends by naming the sites that are still to be wiped: those that may have a replica and do not answer.
A repeat drops each that has since answered without one. `cases/restore/retired-cell-starts-cut-off` does what the command says, and nothing is granted. Without the wipe, the retired cell granted fence 2 (one run each).

The step was at first to empty the whole data folder. An independent test showed that three silent sites are often a majority of a region's quorum too, which that destroyed for good
(`fleet/wipe-after-recovery-ends-region-quorum`). So `kestrel forget` renames only the retired cells' replicas, and both cases follow that step. The second no longer accepts a warning in its place.
