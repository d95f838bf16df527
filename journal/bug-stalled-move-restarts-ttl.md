# A move that stalls can still give a dead owner a new TTL

- **Found by** independent model-run tests: `cases/history/stalled-move-restarts-ttl`, which [is fixed](bug-owner-dies-in-long-move.md), and then three ways round that fix.
- **Showed:** an owner with a TTL of 10 s dies as its home freezes, and a majority of the new cell pauses for 7 s. The next grant comes after 17 to 19 s, which is 10 to 12 s after that majority is back.
- **Causes,** by reading:
  - `standby-dies-in-stalled-move`: the owner stands by at the new cell. Its timer there stood still in the pause, and it keeps what that was owed.
  - `two-moves-restart-ttl`: two of its homes arrive together, and a voter takes silence off only for the last.
  - `new-leader-restarts-moved-ttl`: the old cell's leader stops, and the next dates the freeze from when it first sees it.
- **Open.** No fix has been tried. Each would shorten a timer further, and one believer rests on those.
- **Tests:** the three cases, which are expected to fail.
