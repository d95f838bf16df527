# Drains, failback and deals disagreed about a bundle that is awaited in part

- **Found by** an independent model-run test of [the fix that keeps such a bundle whole](waiter-splits-bundle.md). That fix caused the first two. The cases are in `cases/moves`.
- **Showed:**
  - `drain-spends-room-on-awaited-bundle`: a drain reported success and left another bundle without an owner.
  - `waiter-stops-failback`: the bundle stayed at its heir for good.
  - `singles-crowd-out-awaited-bundle`: single records took the only room that fitted it, and 9 of its 10 records had no owner.
  - `watch-sees-awaited-bundle-unowned`: a watch saw a step without an owner.
  - `many-standbys-split-awaited-bundle`: it was split beside far standbys with ample room.
- **Cause:** the fix changed where the bundle goes. Plans, surveys and the deal's direct path still took any queue to mean that its waiter gets the record, and such bundles were dealt last. The last case has a cause of its own: a deal names only the nearest 64 heirs at first, and took that list for complete.
- **Fix:** all of them ask `queueComesFirst`, and otherwise treat the lot as if it had no queue. So does the forwarding of a handoff to a namesake. A deal says whether its list of heirs is abridged. If so it splits nothing, and the next names them all.
  The rest of a bundle that must be split is dealt in the bundle's turn. A home that arrives leaves a contested bundle to the next deal, where it used to serve the queue.
- **Kept:** a drain still gives a bundle to the separate waiters of all its records if it fits no heir. Otherwise that drain would never end.
- **Cost:** in a pool of over 64 standbys of which no near one fits, the waiter waits one more log entry, which names every heir. A drain may wait for room that it has spent on a bundle which waiters could have shared.
- **Test:** the cases, and in `internal/core/lease/waiters_test.go` the seven tests from `TestADrainSetsRoomAsideForABundleWhoseRecordsHaveWaitersOfTheirOwn` on. Each failed without the fix. Only the case covers the leader's longer list.
