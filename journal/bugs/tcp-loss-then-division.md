# Losing TCP, a long TTL and a new division added up to over 15 s

- **Found by** an independent model-run test (`cases/failover/tcp-loss-then-division`).
- **Showed:** the last record moved after 16.5 s.
- **Cause:** a node took 3.9 s to call its way cut, and the TTL ran from then.
- **Fix:** with a TTL of over 5 s, renewals are unproven after 1.8 s without a sign of the leader. That only stops the TTL from being extended. The case takes 14.2 to 14.5 s.
- **Tried first:** without telling the client. It became a guest, and its neighbour proved it for the same 3.9 s.
- **Cost:** a node with such a session looks four times a second, and pings an idle region's leader about once a second.
- **Test:** `TestASiteSaysWhetherItIsSlowOrCutOff` in `internal/core/liveness`.
