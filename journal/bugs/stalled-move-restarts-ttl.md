# A move that stalled could still give a dead owner a new TTL

- **Found by** independent model-run tests: `cases/history/stalled-move-restarts-ttl`, which [is fixed](owner-dies-in-long-move.md), and then three ways round that fix.
- **Showed:** an owner with a TTL of 10 s dies as its home freezes, and a majority of the new cell pauses for 7 s. The next grant comes after 17 to 19 s, which is 10 to 12 s after that majority is back.
- **Causes:**
  - `standby-dies-in-stalled-move`: the owner stands by at the new cell. Its timer there stood still in the pause, and it kept what that was owed.
  - `two-moves-restart-ttl`: two of its homes arrive together, and a voter took silence off only for the last.
  - `new-leader-restarts-moved-ttl`: the old cell's leader stops, and the next dated the freeze from when it first saw it.
- **Fix,** one rule: a timer lasts as long as any belief that it covers, and no longer. Those are the belief on this voter's own word, in real time, and one for each home that has arrived since the last renewal.
  That one ends a TTL after the home's freeze, or after the owner was last heard if that is later. Every replica of the old cell dates the freeze as it applies it, so the steward's clock and the step's `frozen_ms` are gone. The 3 s to find the new cell remain.
- **The first attempt was not enough.** It passed each case once, and then failed 5 of 10 repeats. By reading, the owner's last renewals had waited in the sockets of the paused voters, which took them for new.
  The rule against stale renewals of a long TTL went by the voter's clock, which had stood still. It now goes by real time.
  One of 18 repeats still failed, and its cause was not caught. Reading found two more ways, both for a home that arrives just before the pause: its term kept what the clock had missed, and a first renewal was never stale. Both are closed, and 24 of 24 repeats then passed.
- **Cost:** after a pause of its cell, an owner with a TTL of over 5 s is confirmed up to 1.2 s later, if the pause and the TTL come to 13 s. An owner that the old cell did not hear gets no time back for the new cell's pause.
  A move with a silent owner takes one more commit.
- **Left as it was:** a voter that starts again, takes a snapshot or misses 16 arrivals gives a whole TTL, and a replica that starts again dates the freeze anew. Each errs on the safe side.
- **Tests:** those of `arrival_test.go` in `internal/core/liveness`, one of which compares 2,000 random timers with the beliefs; `TestAMoveCarriesTheSilenceOfOwners` and `TestEachHomeThatArrivesCarriesItsOwnSilence` in `internal/core/lease`; `TestAMovedOwnerThatOnlyItsLeaderMissedKeepsItsWholeTTL` in `internal/lab/sim`, which finds two believers if a freeze is dated 2 s early; and the three cases.
