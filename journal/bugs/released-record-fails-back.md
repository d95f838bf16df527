# A released record failed back

- **Found by** an independent model-run test: `cases/clients/released-record-fails-back`.
- **Showed:** a controller with `Failback` released a record after its request had given up. A standby inherited it, and it was recalled from that and returned.
- **Cause:** such a release kept the record from coming straight back, but left its origin.
- **Fix:** it clears the origin too, unless the owner is draining.
- **Cost:** it needs the log format of 0.5.0.
- **Test:** `TestARecordThatIsReleasedForGoodDoesNotFailBack`.
