# A node that comes back last awaits hosts that retired at their stand-in

- **Found by** an independent model-run test (`search/late-home-awaits-retired-hosts`).
- **Shows:** a region's nodes are killed. Hosts move to a stand-in and retire there before their own node is back. It flags its site until `--forget-silent`.
- **Cause:** hosts are struck only from the copies of a roll in members' memory, and the restarts lost those.
- **Open.** No fix was built. The stand-in could tell of its retirements, but hosts also retire there when they go home. So the home must know which came later, and its roll has no times that outlast a restart. A wrong guess would hide a host that is cut off, so the flag stays.

Not tried: saving each arrival's `sender` and `serial` with the roll. A retirement by the same sender with a higher serial would then be known to be later.
We weighed that again, and did not build it. Retirements would have to travel in rolls, apart from those that only say that a host went home, and would be forgotten after 5 minutes.
A host that retires and reports at home again within 1.7 s is no new arrival, so its saved serial would be too low, and a crash could then hide it. That trades a needless flag for a missing one.
