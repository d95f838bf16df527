# Blips among the remaining voters tripled a long TTL

- **Found by** an independent model-run test (`cases/failover/blips-delay-failover`).
- **Showed:** a grant after 30 to 33 s, with a TTL of 10 s.
- **Cause:** a voter's clock stops while it is out of touch, and gives back 0.7 s each time.
- **Fix:** time lost in blips of up to 2 s counts against the bound of 10 s on a silence, though not against a shorter TTL. The case takes 10.1 s.
- **Cost:** none.
- **Test:** `TestBlipsDoNotTakeASilencePastTheBound` in `internal/core/liveness`.
