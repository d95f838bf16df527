# A large home's move put all its leases in doubt

- **Found by** the dense drill, whose fleet split its cells by itself.
- **Showed:** writes stalled for 2 s, and 10,000 to 39,000 leases fell into doubt.
- **Cause:** the home was frozen while all its values crossed the target's log, which took longer than what was left of a TTL.
- **Fix:** the values [go ahead](../staged-moves.md) while the home is served.
- **Test:** `TestVirtualMoveOfALargeHomeCostsNoDoubt`. With the old freeze it fails at both its distances.
