# A home with 30,000 reservations took no more work

- **Found by** an independent model-run test (`cases/placing/crowded-home-hides-its-hosts`).
- **Showed:** with regions 250 ms apart and no fault, `kestrel reserve` refused 4 of 4 jobs though every host had room. With 3,000 reservations, or with 0.6.0, it placed all.
- **Breaks:** a node follows 100,000 reservations in a home.
- **Cause:** `Reserved` in `node/search/reserved.go` reads one page after another, each through a quorum, and has 6 s for all. Without a whole read no host has a `NAME_left`. 0.6.0 went by its last read, however old.
- **Fix:** only the first page needs a quorum. The nearest replica gives the rest, if it is of the same cell and has applied as much.
- **Cost:** a page is asked for twice if that replica is behind.
- **Test:** `TestReservationsNeedAQuorumOnlyUntilTheNearestReplicaHasCaughtUp`.
- **Later:** a site with no replica nearby still paid a round trip for each 1,000, and at 250 ms could follow about 20,000. The cell now adds up 8,192 for each page, and sends one record for each host.
  By arithmetic, 100,000 then take 13 round trips. A cell of 0.6.0 sends them singly, and the reader needs to know no difference. `TestACrowdedHomesReservationsAreSummedInFewPages` checks the sums.
