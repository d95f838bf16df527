# A feed stayed at a node that could read only some homes

Found by an independent model-run test, `cases/backups/follow-stays-at-node-without-tcp`.

**Showed.** A follower stayed for 50 s at a node that had lost TCP, though its second node was healthy, and the restore lost 50 s.

**Cause.** A node ended a feed only if it could read no home, and the library left only a node that failed.

**Fix.** The Go library, and so the command and the sidecar, tries its next node once statuses have named unreachable homes for 4 s. The wait doubles up to 32 s, since a dead cell looks the same from every node. Python over HTTP has only one address.

**Cost.** While a cell is down, a feed changes its node about every 40 s.

**Test.** `TestAFeedLeavesANodeThatCannotReadSomeHomes`.
