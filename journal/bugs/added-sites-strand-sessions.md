# Sites that were added and not started took the place of a session's neighbours

- **Found by** an independent model-run test (`cases/fleet/added-sites-strand-sessions`).
- **Showed:** when its node crashed, a controller with one address lost its record, although two other nodes of the region ran.
- **Cause, fix, cost and test:** those of [two dark neighbours](dead-neighbours-evict.md).
