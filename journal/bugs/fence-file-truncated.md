# A damaged fence file let a deposed owner's command run

- **Found by** an independent model-run test (`cases/clients/fence-file-truncated`).
- **Showed:** after fence 100, a command under 99 ran with 2 of 7 cut files and 2 of 56 files with a flipped bit.
- **Cause:** `Sscanf` took the end of the input for the newline, so `v1 10` passed, and the file had no checksum.
- **Fix:** a second format has a checksum, and a file counts only if it equals what a release would have written. A guard rewrites a
  file of the first format when it first uses it; until then a flipped digit in such a file cannot be known.
- **Cost:** a program built with 0.4.0 refuses the new files.
- **Test:** `TestADamagedFileIsAnError` in `fence`.
