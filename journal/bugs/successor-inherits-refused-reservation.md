# A successor inherited reservations that did not fit

- **Found by** an independent model-run test (`cases/placing/successor-inherits-refused-reservation`).
- **Showed:** a session drained to its new copy, went on asking for a full host, and died. The new copy ran work on up to four more cores of a host that had one.
- **Cause:** only the library knows that a reservation's record has yet to be checked. It kept heirs away by refusing a session with a pool, but a named successor needs no pool.
- **Fix:** `DrainTo` first waits until every reservation has been checked or given back, and the session can reserve nothing once such a drain may have begun.
- **Cost:** `DrainTo` is refused if a reservation's cell stays down for the whole timeout. A client of its own that follows the manual's steps must keep this rule itself.
- **Tests:** `TestNoUncheckedReservationIsLeftForASuccessor`, and the case.
