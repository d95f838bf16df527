# Stalled uploads blocked other identities' writes

**Found by** an independent model-run test (`cases/clients/stalled-uploads-block-writes`).

**Showed:** after an agent fell silent in 48 uploads, 53 of 76 puts of another identity failed.

**Cause:** all identities had one count of arriving bytes, whoever came last was refused, and a body had no time limit.

**Fix:** the identity that holds most yields, under [the one rule](idle-streams-kill-node.md). A body that is silent for a minute ends.

**Cost:** an upload can be refused midway for a smaller one's sake.

**Test:** `TestStalledUploadsYieldToAnotherIdentity`.
