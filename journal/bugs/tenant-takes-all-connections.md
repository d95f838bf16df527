# One identity took all of a node's connections

**Found by** an independent model-run test (`cases/clients/tenant-takes-all-connections`).

**Showed:** while an agent kept 1,100 busy connections, no other identity could connect.

**Cause:** the limit knew no identities, and closed the newcomer when all were busy.

**Fix:** a sixteenth of the places is kept for handshakes. Once a connection has proved its identity, it takes a place from the identity that has most. It counts only after the handshake: Go verifies a certificate before its holder has proved that it has the key.

**Cost:** a sixteenth fewer connections, and a busy one of the largest identity can be closed.

**Test:** `TestACrowdIsSharedAmongIdentities`.
