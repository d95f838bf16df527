# Idle sessions took the room of their own writes

**Found by** an independent model-run test (`cases/clients/idle-sessions-block-writes`).

**Showed:** a node of 256 MB took about 480 sessions of one client. Then all 50 writes of 100 kB ended unknown after 14 s. Release 0.4.0 saved them.

**Cause:** [the meter](idle-streams-kill-node.md) had one limit for open calls and their messages. Streams took all of it and never gave it back, so a message waited for ever.

**Fix:** two limits. A message now waits only for other messages. Large grants and metrics draw on the messages' limit, and so are cured too.

**Cost:** floods of both kinds can hold more together. With all the floods at once, a node in a cgroup of 256 MiB peaked at 180 MiB, up from 170.
A connection's allowance of 80 KiB is now 68 for calls and 16 for messages.

**Test:** `TestIdleStreamsLeaveRoomForMessages`.

The same review found that three tests had become weaker with the meter. Small requests now meet a meter that is full to the byte, a refused upload's error is checked,
and `web_test.go` shows in both directions that gRPC and HTTP share one limit.
