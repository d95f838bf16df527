# An old roll displaced a newer one

- **Found by** an independent model-run test (`cases/search/old-roll-hides-cut-hosts`, `old-roll-revives-retired-hosts` and `cut-site-awaits-retired-guests`).
- **Showed:** hosts joined or retired while their site was cut off from its region. After a restart, 58 of 107 answers lacked five cut-off hosts with no flag; or the site stayed flagged for hosts that had retired.
- **Cause:** rolls carried no order, so any member's reminder displaced the saved one. And members told a running site only of hosts that others heard at that moment, not of those that had retired at a stand-in.
- **Fix:** copies of a roll merge as an observed-remove set. Each arrival of a host is stamped with its node's run and a number, and each copy has a version vector. A copy that lacks a host removes it only if
  it has seen that arrival; otherwise the host stays. A member keeps a copy for as long as it has news for the site, running or restarted. Arrivals and retirements since the last save are in
  `search-changes`, with their stamps. This replaces the wait before a restarted site's first roll, and `search-retired`, whose lock every report call took.
- **Cost:** up to 16 stamps in each roll on the wire, and one for each host on disk. A host's first report is appended to a file. One that is 1.7 s late counts as a new arrival, so its site saves the roll in that second.
- **Test:** the cases; `TestASiteAwaitsJustThoseOfItsHostsThatAreNowhere`, four of whose new stories failed before; `TestTheNewerOfTwoRollsWinsAndOtherwiseBothCount` and `TestChangesOutlastACrashThatTheRollDidNot`.

One number for each roll would not do. A node that runs out of reach on an old disk counts past the members' newer copy. And a member's word that a host has moved must not outrank that host's later return.

**What is left** only flags. A member strikes a host once another site has surely heard it after the roll was made, so a guest that retires within about 4 s may be awaited at home. So is one that
retires in another shard before it has been sought there. [Farewells](late-home-awaits-retired-hosts.md) have since closed both for the Go library.
