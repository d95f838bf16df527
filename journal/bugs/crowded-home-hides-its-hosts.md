# A home with 30,000 reservations took no more work

**Open.**

- **Found by** an independent model-run test (`cases/placing/crowded-home-hides-its-hosts`).
- **Showed:** with regions 250 ms apart and no fault, `kestrel reserve` refused 4 of 4 jobs though every host had room. With 3,000 reservations, or with 0.6.0, it placed all.
- **Breaks:** a node follows 100,000 reservations in a home.
- **Cause:** `Reserved` in `node/search/reserved.go` reads one page after another, each through a quorum, and has 6 s for all. Without a whole read no host has a `NAME_left`. 0.6.0 went by its last read, however old.
