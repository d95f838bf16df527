# Ended reservations filled a quota for good

- **Found by** an independent model-run test (`cases/placing/ended-reservations-fill-quota`).
- **Showed:** after four holders were killed under a quota of four records, every reservation was refused.
- **Cause:** ended records were swept only after a creation had succeeded, and only those of its host.
- **Fix:** over a quota, Go and Python list the home's reservations, sweep some that have ended, and try again while any are left.
- **Cost:** a refusal over a quota takes a list of the home's reservations and a second attempt.
- **Test:** the acceptance test `ended-reservations-make-way-under-a-quota`.
