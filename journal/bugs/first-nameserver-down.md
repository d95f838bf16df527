# One dead name server kept Go clients from connecting

- **Found by** an independent model-run test (`cases/assumptions/first-nameserver-down`).
- **Showed:** with the first of two name servers silent, every name still resolved in 5 s, but new clients exited 4, and an owner whose node restarted never resumed.
- **Cause:** the lookup counted against the dial's time and was cancelled with it, so each try began again at the dead server. Nodes had the same mistake.
- **Fix:** clients and nodes resolve through one type. A lookup outlives its callers, and a name's last addresses stand in while a lookup takes over 200 ms or fails.
  A client's first lookup does not count against its 4 s for a first contact.
- **Cost:** while name servers are slow, the first dial after a renumbering goes to the old address.
- **Test:** the case, and `TestASlowNameServerFailsNoLaterDial` in `internal/net/socket`.
