# One bit in the cached maps stopped a node

- **Found by** an independent model-run test (`cases/disks/damaged-maps-stop-node`).
- **Showed:** the node exited with "the format is 3".
- **Cause:** the format was believed, and the checksum does not cover it.
- **Fix:** a file that has this format's fields and another number is damaged, and so is ignored. It costs nothing.
- **Test:** `TestDamagedNewerAndForeignFilesAreToldApart` flips every bit.
