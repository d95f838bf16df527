# A new key inherited the mode of a leaked one

**Found by** an independent model-run test (`cases/assumptions/reissued-key-stays-readable`).

**Showed:** an identity issued over a key of mode 0644 had a new key of mode 0644.

**Cause:** `renameio.WriteFile` always keeps the mode of the file that it replaces, whatever option it is given.

**Fix:** one writer for all of the authority's files, on `renameio.NewPendingFile`. It costs nothing.

**Test:** `TestNewKeyIsPrivateWhateverItReplaces`.
