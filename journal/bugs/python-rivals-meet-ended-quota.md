# Ended reservations still filled a quota for rivals in Python

- **Found by** an independent model-run test (`cases/placing/python-rivals-meet-ended-quota`).
- **Showed:** with six reservations at once under a quota of six, 5 and 11 of 120 were refused as over quota. One after another, none was.
- **Breaks:** ended reservations [no longer fill a quota](ended-reservations-fill-quota.md).
- **Cause,** by reading: `_sweep` in `python/kestrel/reservations.py` stops at a record that a rival is sweeping or has deleted. `_create` still drops both keys from its list, and runs out. Go waits for the rival, and tries each key.
- **Fix:** Python does the same. When its list runs out, every record on it is gone.
- **Cost:** a reservation may wait for a rival's delete, or for the expiry of one that has died.
- **Test:** the case.
