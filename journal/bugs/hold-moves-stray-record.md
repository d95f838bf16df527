# `hold --pool` moved a record that it had not asked for into its own pool

- **Found by** the developers, by reading, and shown by `cases/clients/hold-moves-stray-record`.
- **Showed:** a record of the pool `radios` was handed to a `hold --pool antennas` of another key. It ended up without an owner in `antennas`, beside a standby of `radios` that had room.
  A Python session with a pool did the same.
- **Cause:** a grant puts the record in its new owner's pool, and after a handoff the cell kept nothing of the old one. So `hold` [gave it back](hold-drops-stray-record-from-pool.md) to its own.
- **Fix:** the cell keeps the old pool with a pushed record until its first write. A release that says `declined` puts it back, for all of a bundle or none. `hold` and Python say so.
  The client must say it: a controller that has taken a record up also gives it to the pool unwritten, after a handoff whose outcome is unknown.
- **A process that died or closed before it had declined** left the record in its own pool. That was [fixed later](../facts-in-the-cell.md#a-record-that-changes-pools).
- **Cost:** a field in the API and in saved records, and the log format of 0.5.0.
- **Tests:** `TestADeclinedBundleReturnsToThePoolThatItCameFrom`, `TestABundleThatIsPartCancelledAndPartDeclinedStaysInOnePool`, and Python's `test_a_handed_record_goes_back_to_its_own_pool`.
