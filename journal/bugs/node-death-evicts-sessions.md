# Neighbours refused a dead node's sessions

**Found by** an independent model-run test (`cases/clients/node-death-evicts-sessions`).

**Showed:** three nodes of 256 MB had 400 sessions each. One was killed, and 157 of its leases were still in doubt 15 s later. Release 0.4.0 lost none.

**Cause:** [the meter](idle-streams-kill-node.md) gave an identity room for about 520 sessions, and new sessions could take all of it.

**Wrong guess:** that 16 KiB a stream was too high a charge. 1,500 idle Go sessions took 52 MB of stacks and 37 MB of heap, or 59 kB each, against a charge of about 51. The charge stays.

**Fix:** open calls get 25% of memory [to themselves](idle-sessions-block-writes.md). That alone would only move the edge, so a session with no cursors is refused once
the calls could not grow by half. One with cursors may have leases, and may use the rest.

**Cost:** a node of 256 MB takes about 650 new Go sessions of one identity, where 0.4.0 took 2,048 of one client with no regard to memory.

**Limit:** an identity still gets only its fair share. If it has most of a node's sessions and others then fill the node, it cannot grow by half.
Keeping its room from the others would let one identity shut them all out.

This left [no room for guests](guests-take-room-of-dead-node.md), so the share is now 33% and the calls may double.

**Tests:** `TestFullNodeTakesSessionsThatMove`, `TestIdentitiesThatGrewAlikeHaveRoomForHalfAsMuchAgain`, `TestFloodOfStreamsLeavesOthersSpareRoom`.
