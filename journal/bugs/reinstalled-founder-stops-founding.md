# A founder's new disk stopped the founding

- **Found by** an independent model-run test (`cases/fleet/reinstalled-founder-stops-founding`).
- **Showed:** a founder of the root got a new disk after some others had agreed on its old one. The cluster never started, in 3 of 8 random losses of a disk in the first 2.5 s.
- **Cause:** a founder could tell that the incarnation named its disk only by working out the digest again, from the disks that all have *now*. After a replacement it never matched. So those that had not yet agreed, and the new disk, waited for ever, and the first election needs them all.
- **Fix:** founders tell each other every ID that they have known a founder to have, and keep them in `founders.json`. Each looks among those for the list whose digest is the incarnation. A disk that it names founds the root, and one that it does not joins empty.
  [We had thought](../founding-on-named-disks.md#what-stops-a-second-founding) that a disk would have to give up its incarnation. None does, and a disk still founds only what names it. The Spin model was not extended.
- **Result:** 20 of 20 such random losses ended in a healthy cluster.
- **Left:** new disks at most of the founders still stop it, as they would stop any group, and status says so.
- **Cost:** a small file at the root's founders, and a few syncs during the founding.
- **Tests:** the case, and `TestAFoundingIsStuckOnlyOnceMostAgreedDisksAreGone`. `fleet/stuck-founding-names-way-on` needs a founding that is stuck, so it now replaces three disks where it replaced one.
