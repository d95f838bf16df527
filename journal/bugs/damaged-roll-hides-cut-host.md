# A damaged roll forgot hosts

- **Found by** the developers, after a lead of an independent model-run test (`search/damaged-roll-hides-cut-host`).
- **Showed:** one bit of `search-roll` flipped while its region was down. 60 of 104 answers then lacked a cut-off host with no flag.
- **Cause:** neither the roll nor its changes had a checksum, and a file that could not be read counted as empty.
- **Fix:** both are saved in frames with checksums. Damage gives the site a lost host with no ID, and stays on disk until a roll with that host has been saved. Only the changes may have a torn end.
- **Cost:** 13 bytes a frame. After damage the site is flagged until `kestrel report --forget-silent`, even if members have a copy, since that may be older.
- **Test:** the case, `TestNoFlippedBitLosesAHostWithoutAFlag` and `TestADamagedRollFlagsItsSiteUntilAnOperatorSpeaks`.
