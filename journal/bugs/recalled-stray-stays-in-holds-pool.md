# A record that reached `hold` already recalled stayed in its pool

- **Found by** an independent model-run test (`cases/clients/recalled-stray-stays-in-holds-pool`, and now and then `cases/history/checked-rounds`).
- **Showed:** a record was handed to a `hold --pool` of another key and pool, and revoked before that had heard. It ended without an owner in the pool of `hold`, 5 times of 5.
- **Cause:** `hold` [declines](hold-moves-stray-record.md) what it is told of. The Go library gives a recalled grant back by itself, and did not say `declined`.
- **Fix:** `hold` sets `Controller.Declines`, and the library then says so of a bundle of which no acquire has returned any.
- **Not chosen:** to say so for every Go controller. A record that is handed to a new pool on purpose would return to the old one, which may have no heir left.
- **Cost:** a field in the Go client.
- **Tests:** the case, and `TestARecalledRecordIsDeclinedOnlyIfItsControllerHasNoUseForIt`.
