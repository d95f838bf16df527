# Two sites could share an address that was spelt differently

- **Found by** an independent model-run test (`cases/user/host-case-hides-duplicate`).
- **Showed:** `BOS.example.com` was accepted beside `bos.example.com`.
- **Cause:** addresses were compared as text.
- **Fix:** they are compared in lower case, without a final dot, and with IP addresses and ports parsed.
- **Cost:** none.
- **Test:** `TestErrorsNameTheCause` in `internal/config/topology`.
