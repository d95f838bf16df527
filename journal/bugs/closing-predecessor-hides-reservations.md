# A host was overbooked when a scheduler closed during its drain

- **Found by** an independent model-run test (`cases/placing/closing-predecessor-hides-reservations`).
- **Showed:** a scheduler drained to its new copy and was closed before its work had stopped. The new copy and another tool then held 9 to 12 cores of a host that had 8, for good.
- **Cause:** a session ends in one entry, and a later deal passes its records on. In between, a record that was bound for a named successor was listed with no owner and no pool, which for a reservation means that it has ended.
  An expiry did the same, and so did a record for which another controller had queued.
- **Fix:** a read names the ended owner of a reservation that has a successor, or a waiter other than a sweeper, until it has been passed on. No entry does anything new, so it needs no format, and libraries of 0.6.0 gain too.
- **Cost:** for that one commit, a `Get` or `List` of such a reservation names a session that has ended, as watches always have. A replica of 0.6.0 still answers the old way.
- **Not chosen:** naming the ended owner of every record. A rival would then be refused room just after a plain `Close` had returned.
- **Tests:** `TestAReservationCountsWhileItPassesOnFromAnEndedSession`, and the case.
