# A power cut soon after a change of addresses stopped the fleet

Found by an independent model-run test, `cases/fleet/power-cut-after-renaming`.

**Showed.** Two sites moved, all lost power within 10 s, and two groups never had a leader again.

**Cause.** Maps were saved at most every 10 s, the saved ones overrule the topology file, and answers went to the old addresses.

**Fix.** Maps are saved at once when a site or address changes. A starting node swaps maps both ways on one TCP connection, so the site that moved tells the others. The file's addresses [get a turn](new-disk-after-renaming.md) too.

**Cost.** A sync on every node for each such change.

**Test.** `TestNewAddressesAreSavedAtOnce`.
