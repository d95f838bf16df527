# A restarted node trusted the frozen majority that it took its time from

- **Found by** an independent model-run test (`search/restarted-region-trusts-frozen-two`).
- **Showed:** two regions of three froze for 14 s with their clocks, while the third restarted. For 4 s after the thaw, unflagged answers of the third gave reports from before the freeze as under 1 s old.
- **Cause:** a node that has [joined others' count of time](restarted-witness-vouches.md) is unsure for 5 s, but its queries did not wait if the other regions were a sure majority. Frozen regions are sure.
- **Fix:** a node's own queries always wait until it is sure.
- **Cost:** a search at a node that has just restarted waits until 5 s after the node first heard the fleet's time.
- **Test:** the case, and `TestARestartedNodeDoesNotTrustAFrozenMajorityThatItTookItsTimeFrom`.
  The fix also covers a frozen node in `TestWitnessesWhoseUptimeMatchesAFrozenClockStillVouchForIt`. That test now requires the right answer there, and shows what is left at a restarted node.

**What is left,** from reading: a node of the frozen majority, if its date and its caller froze too, does not wait for a restarted witness. For it that witness is as good as [dark](frozen-witness-vouches.md).
Waiting for every unsure witness would close that, but one node's restart would then hold up searches in all other regions for 5 s.
