# Repair filled a disk that was too small, for good

- **Found by** an independent model-run test (`cases/disks/repair-fills-small-disk`).
- **Showed:** a cell of 57 MB was copied to a site with 45 MB free. The part stayed, the cell had four living voters, and status named no disk.
- **Cause:** placement ignored free disk, and a copy that ran out of room dropped the very chunk that would have cleared it.
- **Fix:** repair [passes over such a site](repair-picks-full-disk.md). A copy that still uses up the disk is freed, and not tried again for 30 s. Status names the site, and repair picks another.
- **Cost:** none beyond that.
- **Test:** `TestACopyThatIsGivenUpFreesItsPart` in the simulator.
