# Unread grants with large values exhausted a node

**Found by** the developers, with new floods against [the fix for uncharged memory](idle-streams-kill-node.md) in a cgroup of 256 MiB.

**Showed:** a controller repeated the acquire of a record of 1 MiB on 300 streams, and read nothing. The kernel killed the node.

**Cause:** an acquire is charged 64 KiB for its value. The first fix charged the rest when it came, which stopped only later acquires, and not the 400 in flight.

**Fix:** a value for which the connection has no room is dropped, and the acquire is answered as unknown. The library repeats it, and the cell's receipt gives the same grant.
The same flood then peaked at 170 MiB.

**Cost:** on a small node, many large values that are asked for at once can be fetched from the cell more than once.

**Tests:** `TestGrantedValuesThatAreNotReadHoldBoundedMemory`, `TestASmallNodeGrantsManyLargeValuesAtOnce`.
