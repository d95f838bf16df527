# A starting site admitted a key that was revoked while it was down

- **Found by** the developers (`cases/fleet/starting-site-admits-revoked-key`).
- **Showed:** a holder of the key who kept trying was admitted until the list had come from another site.
- **Cause:** the node served clients while it asked for the list.
- **Fix:** clients' handshakes wait until a site that is up to date has answered and its lists are in force, or for 2 s.
- **Cost:** with TLS, a node serves its first client a handshake and a round trip to a neighbour later, or 2 s later if it reaches none.
- **Left:** a site that reaches no other [cannot know](../revocations.md).
- **Test:** the case.
