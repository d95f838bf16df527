# A killed `hold` could pass for crashed before its workers had been killed

- **Found by** the developers, by reading after `TestWorkersStopBeforeTheNextOwner/both-killed` had failed under load. No worker was seen to take a step in the gap.
- **Cause:** the guard keeps `hold`'s presence open, whose end lets the node pass the record on at once. It also has the pipes whose closing kills the workers.
  Linux closed a killed guard's presence first, and may run other things between two files.
- **Fix:** the guard keeps the presence unread in a socket of its own. Linux comes to it only after that socket, and so after all the guard's other files.
- **Cost:** none.
- **Test:** `TestAKilledGuardLetsGoOfWhatItKeepsAfterAllItsOtherFiles`.

That was not why the test failed. In 300 trials under load it failed 10 times after the fix, and each time the worker had SIGKILL pending and was waiting for a processor to die on.
The test now counts no such worker. It waits no longer than before, and any other still fails it.
