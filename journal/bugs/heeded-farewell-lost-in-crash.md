# A site that crashed just after it heeded a farewell awaited the host for good

- **Found by** the developers, in simulation, after a lead that retired hosts were still awaited after a churn of nodes.
- **Showed:** with six nodes killed and restarted at random, 10 of 400 runs left a site flagged for hosts that had retired at another. With the fix none does.
- **Cause:** the site said that it had heeded a [farewell](late-home-awaits-retired-hosts.md) at once, up to 2 s before its roll was written. The sender then forgot it.
- **Fix:** it says so only 3.5 s after it has dropped the host. Until then the sender repeats it, so a node that has restarted hears it again.
- **Cost:** each farewell is sent three times. A site is told of 1,000 hosts in 6 s, not 2 s.
- **Test:** `TestAFarewellOutlastsACrashOfTheSiteThatHasJustHeededIt`.

**What is left** only flags: the site does not wait for its disk, so one that takes over 1.4 s to save the roll can still lose it, if no member has it either.
