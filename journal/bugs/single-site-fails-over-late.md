# A cluster of one site fails over after a permit, not a TTL

- **Found by** an independent model-run test (`cases/permits/single-site-fails-over-late`).
- **Showed:** a paused owner's record passed on after 8.1 to 10.1 s, in 10 of 10 tries. With three sites, or under 0.6.0, it takes 1.5 to 1.7 s.
- **Cause,** from reading: `sharesSilence` in `core/permit/retraction.go` needs the withdrawal of a second support, and one site has no second sponsor. It came with [an earlier fix](two-silences-add-up.md).
- **Fix:** a support counts at each post at which the permit names it.
- **Cost:** none.
- **Test:** `TestOneSponsorAtSeveralPostsEndsAPermitAlone`, and `cases/permits/single-site-fails-over-late`.
