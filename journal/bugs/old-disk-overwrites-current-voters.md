# A first site on an old disk overwrote the group's current voters

Release 0.6.0 replaced this fix, and closed what it left open, by [fixing the number of voters](../fixed-quorum-size.md).

- **Found by** an independent model-run test (`cases/fleet/old-disk-overwrites-current-voters`, `cases/fleet/old-disk-displaces-only-voter`).
- **Showed:** the first site of a grown cluster booted from an older image while cut off, and [served alone](old-disk-of-first-site-serves-alone.md). At the heal, two healthy voters of three
  installed its snapshot in 4 of 6 runs, and an acknowledged write was gone. Where another site had become the only voter, that one set its own replica aside in 7 of 25 heals, which the fix for serving alone had caused.
- **Cause:** the two histories were compared by term and by the index of their last membership, and a site that is alone can raise both. The parent raised that index itself, by sending it the desired voters.
- **Fix:** they are compared by their last change of the voters, which a site cannot make while it is alone. An only voter's heartbeats say over which indexes it has been alone. A replica that has applied a change of the voters
  among those follows nothing that it sends. The only voter sets its files aside when any peer shows it such a change, and the parent sends it no desired voters.
- **Cost:** a few bytes in each heartbeat.
- **Still open,** from a later independent model-run test. Each also happened before this fix.
  - An image from during the growth has the desired voters. If one of them joins it with an empty disk, it does change its voters, at a later index than the true change. Three healthy voters of five then
    lost a write in 4 of 6 runs (`cases/fleet/old-disk-and-empty-disk-overwrite-three`). So this attempt fails there. Telling such histories apart needs a mark of the first change in the saved membership, which was not built.
  - Maps are compared by version, so ten `add-space` calls at the old disk made its maps replace the fleet's (`cases/fleet/old-disks-maps-replace-current`). No fix was tried.
  - An image of 0.3.0 draws an incarnation of its own. With two sites, each then refuses the other, and the old disk still gave its old value 25 s after the heal. This has no case of its own, and no fix was tried.
- **Also left:** by the code, data of 0.3.0 has no such index until its voters next change. And an only voter still believes the maps, so two only voters could be confused if the old disk's own steward had changed its desired voters.
- **Tests:** `TestNoLeaderIsFollowedThatWasAloneWhenTheVotersChanged`, `TestALaterMembershipOfItsOwnHidesNoChangeFromAnOnlyVoter`, `TestAnOnlyVoterFromBeforeTheMapsVotersIsNotInstructed`.
