# Owners on a slow machine were evicted, though their node knew that it was starved

- **Showed:** about one run in four on 67 machines evicted the owners of a few sites, on a machine that was losing time to its host.
- **Cause:** a node asked its sponsors for patience in advance only if all its neighbours were short of time too.
- **Fix:** [any pressed node asks](../one-order-of-work.md#the-evictions).
- **Test:** `TestVirtualAMachineThatStuttersAndThenStallsKeepsItsOwners`.
