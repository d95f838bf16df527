# A voter with a hung disk stood again and again

- **Found by** an independent model-run test: `cases/disks/hung-successor-delays-election`. Release 0.6.0 has it.
- **Showed:** the leader's site went dark as the next voter's disk hung. That voter had no link to one other. The failover took 16 to 22 s, though three sound voters reached each other.
- **Cause:** it heard too few others to judge its own disk stalled. It began term after term without having saved the last, and the others made way each time.
  They also timed their turns by a majority that left out their own disks, and so had to include the hung one.
- **Fix:** no replica stands while its last term is unsaved. A turn's time counts the replica's own disk. The second alone left 10 to 18 s.
- **Cost:** none measured.
- **Test:** `TestASuccessorWithAHungDiskLetsTheOthersElect`: 10 to 28 s before, and under 4 now.
