# On slow disks the first candidate could not win

- **Found by** the developers, in the simulator.
- **Showed:** with syncs of 1.5 to 1.9 s, a region's failover took over 15 s in 13 runs of 150, and up to 20.1 s. Those that we traced had lost their first election, and the next began 5 to 7 s later.
- **Cause:** voters chose who stands by the *synced* logs in their heartbeats, but Raft votes by every entry that it has taken. So a candidate stood whose log was shorter than a voter's that it needed.
  Or two stood at once, since each had just synced an entry and had not heard that the other had too.
- **Fix:** heartbeats also give the end of the unsynced log, and the choice goes by that. The synced end stays, since it is evidence about disks. An older release ignores the new fields.
- **Result:** all 200 runs, with syncs of 1.1 to 1.9 s, needed one term. The slowest election took 5.2 s, from 11.4, and the slowest grant 13.9 s.
- **Cost:** a few bytes in a heartbeat while a write is under way.
- **Tests:** `TestOnSlowDisksTheFirstCandidateWinsAtEveryMoment`. `TestOnSlowDisksABenchPutsOffNoFailover` has its limit of 0.5.0 again, without the 6 s that 0.6.0 added.
