# A damaged last write passed for a torn one, and could be vouched for

- **Found by** the developers by reasoning, and shown by an independent model-run test (`cases/media/damaged-last-write-passes-vouch`).
- **Showed:** one bit flipped in the last append before a power cut, or the file was cut short. The operator's word was true, and the write was lost.
- **Cause:** the log ended in silence at any bad record that no later one objected to.
- **Fix:** every append ends in zeros. A log that ends in anything else, on a disk without a mark, is *suspect* until its replica has a vote again, and that is saved. `admin vouch` refuses it without `--force`, and status says why.
- **Options:** to call such a log corrupt would lose a whole group to one power cut. A checksum in each sector tells a flipped bit from a clean tear, but not from a disk that tears into garbage, and 0.6.0 could not read it.
- **Cost:** after a power cut that really tore an append, with a voter away, the vouch needs `--force`.
- **Limit:** a last append whose first block has become all zeros, within 2 s of the crash, is byte for byte one that never reached the disk.
- **Tests:** `TestAHarmedDiskHasAllThatItAcknowledgedOrNoVote`, `TestAVouchCountsOnlyInANewEraAndNeedsForceAgainstASuspicion`.
