# A node ends when it finds no descriptor free

- **Found by** an independent model-run test (`cases/disks/no-descriptor-ends-node`).
- **Showed:** a voter that could open no file ended within 2 s, and its controller lost its lease. Release 0.6.0 waits.
- **Breaks:** a replica waits for a descriptor as it does for room, and its node goes on.
- **Cause:** `attest` in `disk/store/postscript.go` opens the file `synced` each time, and forgives only a full disk.
- **Fix:** the postscript is put off in that case too.
- **Cost:** none.
- **Test:** `TestAPostscriptWaitsForADescriptor`.
