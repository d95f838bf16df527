# An ordered answer skipped its best hosts after they had moved

- **Found by** an independent model-run test (`cases/search/order-skips-best-after-move`).
- **Showed:** the ten idlest were cpu 1 to 6 and 80 to 83, while 14 hosts had 7 to 20.
- **Cause:** a host that has moved has rows at two sites, and both took places in a member's shortlist. See also [the other cause](order-skips-best-after-expiry.md).
- **Fix:** a shortlist keeps one row for each host.
- **Cost:** one more sort of the shortlist.
- **Test:** the case, and `TestWorseHostsNeverTakeThePlacesOfTheBest`.
