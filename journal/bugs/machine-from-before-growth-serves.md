# A machine from before its cluster grew served beside it

- **Found by** the developers by reasoning, and shown by an independent model-run test (`cases/media/machine-from-before-growth-serves`).
- **Showed:** with its old disk and its old files it led after 0.2 s, granted a fence again, and went on for good with no link cut.
- **Cause:** it knew no other site, and drew no conclusion from those that called it.
- **Fix:** [such a voter](former-only-voter-serves-alone.md) listens for 5 s before it stands. Whenever a node of its own founding calls that neither its files nor its maps know, an only voter stops its node. It leaves the file `called-by`, so that it does not serve again after each restart.
- **Cost:** a single site whose upgrade is a reboot starts 5 s later after reboots, until it has once restarted on its mark. One that is called by a site which never joined stops, until that site is off and the file is deleted.
- **Limit:** while nobody reaches it, it [equals a cluster of one site](../impossible-recoveries.md#a-whole-old-membership-behind-a-cut) and serves. Two old machines from a cluster of three voters still need `voters: 5`, which old files lack.
- **Tests:** the case, `TestAnOnlyVoterStopsOnceItsClusterHasGrown`.

## Behind a cut

**Tried, and not kept:** in `mayBeReplaced`, an only voter without a mark or the file `only-voter` waited for another site's maps or a vouch, even if it listed no other site.
`media/cut-machine-from-before-growth-serves` then passed. `TestReleasedFolderOpens` failed for all of 0.3.0 to 0.6.0, since no single site started by itself.

**No rule does both.** The image was taken while the cluster had one site. Had it never grown, the same bytes, with the same silence around them, would be its upgrade by a reboot.
Its clients cannot settle it: one with an identity from before the growth is the same in both. Nor can the image's age, since a site may be off for as long.
A model that did not write the limit above made this attempt and checked the argument.

The wait would also guard little. The scene needs the new program on the old machine, and an image of a whole machine has the old one.
