# An ordered answer skipped its best hosts when some expired

- **Found by** an independent model-run test (`cases/search/order-skips-best-after-expiry`).
- **Showed:** `--order-by cpu --limit 5` gave cpu 80 to 84, unflagged, while 20 hosts reported 11 to 30.
- **Cause:** a group sends only its best few. When those expired on the way, the rows of a worse group took their places.
- **Fix:** askers and relays drop every row that ranks after the last of any truncated answer. What is left is a true beginning of the order, and is flagged if it is short.
- **Cost:** such answers are short and flagged.
- **Test:** the case, and `TestWorseHostsNeverTakeThePlacesOfTheBest`.
