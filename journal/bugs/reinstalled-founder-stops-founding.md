# A founder's new disk stopped the founding

- **Found by** an independent model-run test (`cases/fleet/reinstalled-founder-stops-founding`).
- **Showed:** a founder of the root got a new disk after some others had agreed on its old one. The cluster never started, in 3 of 8 random losses of a disk in the first 2.5 s.
- **Cause:** a founder could tell that the incarnation named its disk only by working out the digest again, from the disks that all have *now*. After a replacement it never matched. So those that had not yet agreed, and the new disk, waited for ever, and the first election needs them all.
- **Fix:** founders tell each other every ID that they have known a founder to have, and keep them in `founders.json`. Each looks among those for the list whose digest is the incarnation. A disk that it names founds the root, and one that it does not joins empty.
  [We had thought](../founding-on-named-disks.md#what-stops-a-second-founding) that a disk would have to give up its incarnation. None does, and a disk still founds only what names it. The Spin model was not extended.
- **Result:** 20 of 20 such random losses ended in a healthy cluster.
- **Left:** new disks at most of the founders still stop it, as they would stop any group, and status says so. So does one new disk [after restarts of most](images-of-founding-found-again.md).
- **Cost:** a small file at the root's founders, and a few syncs during the founding.
- **Tests:** the case, and `TestAFoundingIsStuckOnlyOnceMostAgreedDisksAreGone`. `fleet/stuck-founding-names-way-on` needs a founding that is stuck, so it now replaces three disks where it replaced one.

## Images from within the founding

A later model-run test asked whether old copies of `founders.json` allow a second founding. Five founders were imaged while a firewall held their founding up. The cluster then started and saved a write, and some went back. Each row is one run.

| Images | Other founders | Result |
|---|---|---|
| 2 | Intact, and cut off from those two | The record kept its value, and its fence rose |
| 2 | New disks, with or without `--new-cluster` | Nothing is granted |
| 3 | New disks, without `--new-cluster` | Nothing is granted |
| 3 | New disks, with `--new-cluster` | **A blank record under fence 1.** 0.6.0 granted nothing |
| 5 | | A blank record under fence 1 |

So the fix has a cost that we had missed. Every founder must still lose its disk, and each new one needs the operator's word. But a founding that goes on keeps its incarnation, so by our reading other nodes would take this one for old disks of their own cluster.
The disks and messages are those of a first founding in which two disks were replaced, so only undoing the fix would refuse it. We widened the promises to name such images.
[That was wrong](images-of-founding-found-again.md): the disks are the same, but the processes are not. The fourth row is fixed, and the promise is as it was.
