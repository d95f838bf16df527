# An old sidecar removed the new one's socket

- **Found by** an independent model-run test (`cases/runtimes/old-sidecar-removes-new-socket`).
- **Showed:** a socket's file was removed, a new sidecar started, and the old one stopped. Nobody could reach the new one.
- **Cause:** Go's listener removes its path when it closes, whoever has it by then.
- **Fix:** a sidecar removes only the file that it made. If the path stays empty for 2 to 4 s, it makes the socket again.
- **Cost:** none found.
- **Test:** `TestASidecarKeepsItsOwnSocketAndNoOther`.
