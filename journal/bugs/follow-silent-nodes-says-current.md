# A followed backup said that it was current while its nodes were silent

Found by an independent model-run test, `cases/backups/follow-silent-nodes-says-current`.

**Showed.** With its link cut, the last line stayed `behind=0` for 16 s, and the restore lost as much.

**Cause.** The library retried for 14 s in the consumer's own goroutine, and so could say nothing meanwhile. Python and Java did likewise.

**Fix.** [A status is now a proof that expires](follow-narrow-link-says-current.md). The calls run beside the consumer, which waits for them only as long as its status holds. The line changed after 2.2 s.

**Cost.** As there.

**Test.** `TestAFeedSaysItIsBehindWhenItsStatusesStopOrComeLate`.
