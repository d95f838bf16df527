# A drain took a bundle from its owner and gave it to nobody

- **Found by** an independent model-run test (`cases/failover/drain-leaves-bundle-unowned`).
- **Showed:** with bundles of 30 and 50 and standbys for 60 and 40, the drain succeeded and the 50 had no owner.
- **Cause:** the leader recalled lots that fitted in one order, and the deal placed them in another.
- **Fix:** the largest lots are recalled first, and together only if every order of dealing has room for all. Naming the heir in the recall was considered and dropped: it may be full or unheard by the time of the release.
- **Cost:** where room is tight, bundles leave one after another. If the heir dies, or a crash elsewhere takes its room, between the recall and the release, the lot waits as an orphan.
- **Test:** `TestADrainLeavesTheLargeHeirToTheLargeBundle` and `TestEveryLotThatFitsAWorkingMemberFindsAnHeir` in `internal/core/lease`.
