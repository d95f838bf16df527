# A machine that one cell had exposed went on voting in the others

- **Found by** a model-made fault test (`cases/fleet/exposed-machine-votes-in-other-cells`). 0.5.0 exposes it nowhere.
- **Showed:** a machine was restored with its memory, and logged that its disk had lost writes. In another cell it then made a majority with two laggards: a saved write was lost and its fence granted again.
- **Cause:** a [high-water mark](vouch-accepts-disk-known-old.md) ended only the run of the replica that heard it. The node passed the finding on to status and `vouch`, and to no other replica.
- **Fix:** a node's replicas share one count of exposures, and read it before each message. A run that began before an exposure of proofs gives up its identity.
  Any exposure makes a disk `OUTDATED` in the core, which also ends a vouch that was given a moment before.
- **A count, not a flag:** a flag would be part of the next image, and would never clear. The old one made `vouch` refuse a site until its node restarted, although every replica had long caught up.
  Now each replica is in doubt only until it has a vote again.
- **Only a mark of the very run counts against proof.** A stray machine of the site may catch up as a learner while the true voter lags. That must not cost the voter every group, or even a vouch.
- **Rejected:** deleting the marks' files. Running replicas would vote on, and would write to files that no restart finds.
- **Limits:** it is a race, which the exposure needs one round trip to win and a grant at least three. A replica that is slow to open can lose it.
  So can a crash between the exposure and the other replicas' next writes. Only a count of the whole site's writes in every vote would end the race, and that would still prove nothing:
  an image from after the last write that a present voter heard of passes. So the promises still assume that no mark goes back.
- **Test:** `TestAMachineThatOneCellExposesVotesInNoOther`, which splits the log once replicas keep their findings to themselves.
