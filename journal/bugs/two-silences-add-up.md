# Two sponsors' silences at different times evict an owner

- **Found by** a random seed of the simulator.
- **Shows:** one sponsor does not hear a site for 1.7 s. As that ends, the site is cut from the leader's region, and so from a second sponsor. It reaches three voters throughout, and its owner is ended.
- **Cause:** a withdrawal counted until a touch named the next support. That touch had to find its way round the cut, which takes longer than the second withdrawal.
- **Rejected:** having the cell wait longer when two withdrawals are far apart. Sponsors on busy machines allow different silences, so true failovers would wait too.
- **Fix:** a sponsor that hears the session again retracts its withdrawal. That is safe, since a cell may ignore any. If the session then dies, the old number is withdrawn again with the new, so the failover is as quick.
  At first only the new one was retracted after that, so a second blip left the old withdrawal standing.
- **Limit:** a retraction is one datagram, and a sponsor forgets a withdrawal after 10 s. Without it, things are as before.
- **Tests:** the last three scripts of the permits' `partial-failures.txt`, and the model `permit.pml`.

## A lost retraction

The two silences still added up if the one datagram that retracted the first was lost. A voter now acts on two withdrawals only if it has been told of the earlier since the later one's silence began.
A [later touch that still names it](region-goes-dark-in-two-steps.md) will do as well. Otherwise it waits for the permit's end. The test is `TestTwoSilencesDoNotAddUpIfTheRetractionIsLost`.
