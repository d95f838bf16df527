# A starved cell on a machine with idle cores evicted healthy owners

- **Found by** the developers, when the drill `starved-return` failed in CI. It was a regression of [the second fix for swamped cells](swamped-cell-keeps-dead-owner.md#the-second-fix), whose cost had named it.
- **Showed:** with every voter held to 2% of a core, 1 to 121 records of healthy owners moved, 10 s or more into the starvation. While the hypervisor withheld half of the machine's time, 5 of 7 traced runs that got past their set-up failed.
- **Cause:** touches took 3 to 7 s, and starved nodes drop datagrams, so their ways looked lossy and they asked for no more time. Only a cell on a full machine blamed its own load for that. Under a quota the machine is idle.
  In every such expiry that we read, the cell was starved, several nodes were late, and the session had sent a touch within 7 s.
- **Wrong guess:** the changes to how clients call neighbours, and contests. The traces showed no part for them.
- **Fix:** any starved cell blames its load in that state, for a session that has sent a touch within the last 10 s. A dead or cut-off owner sends none, and is ended when its permit runs out, as before.
- **Cost:** under a quota too, an owner that still sends touches and saves nothing can be kept for a minute, if most nodes are starved or four are late.
- **Not the same:** the drill's set-up fails on three or four cores of such a machine. Its controllers then stall for longer than their TTL of 1.2 s, and are rightly ended.
- **Tests:** `TestACellUnderAQuotaSparesASessionOnlyWhileItsTouchesCome`, and the drill.
