# A pool with no room to spare missed the 15 s

- **Found by** an independent model-run test (`cases/moves/full-pool-divides-too-slowly`).
- **Showed:** 18 cells, 250 ms between regions, a TTL of 10 s, and standbys with exactly enough room. A region went dark, and the last grants came after 15 to 17 s.
- **Cause,** from a trace of every plan: room was divided anew only after the expiry, which leaves 5 s. A round takes a survey, a withdrawal, an offer and a deal, 1 to 2 s in all, and it took four or five.
  The two regions' surveyors promised room for the same lots, so each round placed only some of what was left. A cell whose room added up, but in pieces too small for a bundle, was helped a round late.
  The 3 s for which an unused promise stands were suspected, and played no part in the trace.
- **Fix:** a cell reports the lots of an owner that has been silent for 2 s as expected, and they get what room orphans and drains leave, so the deal that comes with the expiry finds it.
  Every region draws a number for each cell that the others can work out. Two regions go through the cells in opposite orders, and where several provide for an expected lot, only the lowest draw keeps its room. That room then stays. A cell's room counts in whole lots.
- **Failed attempts:** early division and opposite orders without giving way were enough for two surviving regions, but with three the last grant came after 14.1 s. With giving way, four regions still left lots that they alone covered for the same uncovered ones, round after round: 13.9 s.
- **Measured,** one run each, to the last grant: 10.5 s in the case. With six regions, 11.1 s, and 11.8 s with bundles of 1 to 5 records and a fifth more room. With six regions and a TTL of 1.6 s, which leaves no time beforehand, 10.1 s.
- **Cost:** a survey walks the records of silent owners. One that stalls for over 2 s and returns may have moved its pool's spare room to its cells meanwhile, if they lacked it.
- **Left:** a pool that could hold lots of mixed sizes in only one way [may leave some without an heir](full-pool-strands-bundle.md). A surveyor does not know the prefixes of other regions' standbys, and learns only from the expiry that it gave way to one that may not hold the lot.
- **Test:** `TestRegionsWithNoRoomToSpareAreReadyWhenASilentOwnerExpires` in `internal/core/lease`, `TestTwoRegionsServeDifferentLotsAtTheFirstTry` in `internal/core/standby`, and the case.
