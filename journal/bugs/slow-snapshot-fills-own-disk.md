# A slow snapshot filled its disk at every chunk

- **Found by** the developers, when `cases/disks/snapshots-fill-own-disk` failed once on a busy machine.
- **Showed:** a compaction filled the disk during a copy. A minute later the voter was still catching up, and its cells refused growth.
- **Cause:** the first checkpoint after a start takes all tables beyond the live data for dead. It comes after 5 s, and so counted a copy that was still coming in. On a short disk each write then waits for a compaction.
  Late in the copy there was no room for one, so each remaining chunk tried it again, 5 s after the last.
- **To repeat it,** the copy has to be nearly done at 5 s. At 60 Mbit/s a log of the counts showed 32 MB wrongly dead, but the compaction fitted. At 88 Mbit/s one run of two failed.
- **Fix:** only the live generation is counted and compacted. A copy does not wait for a compaction that has already failed.
- **Cost:** none known.
- **Tests:** `cases/disks/slow-snapshot-fills-own-disk`, `TestACopyThatIsComingInDoesNotCountAsDead`, `TestACopyWaitsForNoCompactionThatHasFailed`.
