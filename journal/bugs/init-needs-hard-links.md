# `init` failed on a file system without hard links

- **Found by** an independent model-run test (`cases/platform/init-needs-hard-links`).
- **Showed:** on a network share, or a virtual machine's shared folder, `kestrel init` exited with half a fleet.
- **Cause:** each site's folder gets the topology and the founding maps as links, since thousands of copies would fill a disk.
- **Fix:** where a link is refused, the file is copied.
