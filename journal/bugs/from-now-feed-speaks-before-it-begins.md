# A feed from now skipped its first writes, and could overfill a node

- **Found by** an independent model-run test, which saw it skip 7 writes of the first 1.2 s with 12,803 homes. The overfilling was found by reading.
- **Showed:** the developers wrote 12 records as soon as `feed '' --from-now` had printed a line. With 12,803 homes, 9 were never printed, and no status named a home.
  With 19,971 homes and `GOMEMLIMIT=256MiB`, the nodes grew to 299 to 392 MiB, and all 12 were skipped. No lease was lost in that run.
- **Cause:** a home begins where it is first read, but the feed spoke at once, and named a home only once a read of it had failed, after up to 5 s.
  All homes are read at once, at 15 KiB each, and nothing bounded that.
- **Fix:** the feed says nothing until every home has begun, or for 2 s. It then sends their positions, and only then its first status, so a call that resumes after that has them all.
  A home that has yet to begin is `unreachable` in every status, also in a call that resumes. A node refuses a feed whose homes would take over a third of its memory.
  With 12,803 homes, none of the 12 writes was skipped. The feed of 19,971 was refused, with the nodes at 141 to 154 MiB. One of 8,131, just under the bound, took its node to 195 MiB and skipped none. Each is one run.
- **Cost:** the first batch waits for the slowest home, so for 2 s beside a dead cell. A slow home is named though its cell is up, and a library with several addresses leaves the node if that lasts 4 s.
  Some feeds are refused that used to get through: one of 12,803 homes did on those nodes, at 305 MiB. The node refuses at once, but the command and the libraries try for their 14 s.
- **Not done:**
  - Charging 15 KiB a home would have refused nothing, since a client that holds nothing may overdraw its share by any amount.
  - The feed cannot begin at the very moment of the call, since a home keeps no history before its first feed. A write between the call and the first status may be left out, as one before the call is.
  - Beginning in turns would fit any node, but [skips more writes](follow-of-many-homes-evicts-owners.md).
- **Tests:** `TestAFeedFromNowSaysNothingUntilItsHomesHaveBegun`, `TestAHomeThatHasYetToBeginIsFlaggedAndHoldsUpNoOtherForLong` and `TestAFeedFromNowIsRefusedIfItsHomesCannotAllBeginAtOnce`, on a fake clock. Each failed before the fix.
