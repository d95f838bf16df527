# A needless second snapshot was never freed

- **Found by** an independent model-run test (`cases/disks/second-snapshot-never-freed`).
- **Showed:** a voter fetched its state twice, and held 66 MB where the others held 6.
- **Cause:** an announcement that had waited while the first copy loaded started another. Raft declined that, and only a later snapshot cleared its generation.
- **Fix:** an announcement carries its index, and an old one starts nothing. A copy ends once the log has caught on. Each copy that ends uninstalled is
  [excised](snapshots-fill-own-disk.md), also at a start. It costs nothing.
- **Tests:** `TestAnOldAnnouncementStartsNoCopy` and `TestACopyThatIsGivenUpFreesItsPart` in the simulator.
