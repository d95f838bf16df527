# Strangers' handshakes could take a node's whole memory

**Found by** the developers, by reading, while looking for more of [the same mistake](idle-streams-kill-node.md). It was not shown on a running node.

**Cause:** Go's TLS keeps up to 256 KiB of an unfinished certificate message, which is all that a node allows for a connection.

**Fix:** only a sixteenth of the connections may have sent over 48 KiB before they have proved an identity. **Cost:** none outside a flood.

**Test:** `TestFewStrangersMaySendMuch`.
