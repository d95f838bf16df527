# A node that was cut off said that its feeds were current

Found by an independent model-run test, `cases/backups/follow-cut-node-says-current`.

**Showed.** `behind=0` stood for 5 s after the cut, and a restore lost 4.7 s.

**Cause.** The node sent that status while its query waited out a timeout of 5 s.

**Fix.** [A status is now a proof that expires](follow-narrow-link-says-current.md). The line changed after 2.3 s.

**Cost.** As there.

**Test.** `TestAHomeIsCurrentOnlyByARecentHeadThatHasBeenSent`.
