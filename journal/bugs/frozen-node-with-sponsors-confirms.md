# A frozen node confirms renewals past its permit

- **Found by** an independent model-run test.
- **Shows:** a node loses TCP, and its virtual machine is frozen for 3 s. Its controller, on another machine, believed for 2.2 s beside the heir. The promises excepted the same for a node without sponsors.
- **Cause:** only the node's clock said whether a renewal lay within a permit.
- **Fix:** a second clock must agree. Renewals now carry the controller's, as `sent_at_us`. For one that does not, two sponsors' clocks stand in, which their answers carry.
  With neither, the node counts 200 ms for each renewal. The exception for nodes is gone from the libraries' promise.
- **Cost:** up to 10 bytes in each renewal, and 20 in each sponsor's answer.
- **Still open:** a client that gives no clock, and stops renewing while its node is frozen, can believe too long if that node has no sponsors, or only those of 0.6.0.
  With sponsors, a freeze goes unnoticed only as far as the way to them becomes quicker at the same time.
- **Failed attempt:** we first confirmed such a client's renewals only with a touch that left after them. That is safe, but an independent model-run test showed healthy owners with a short TTL in lasting doubt, and then evicted.
- **Tests:** `TestAFrozenNodeConfirmsNothingPastItsPermit`, with and without sponsors and clocks; `TestSponsorsTimeAnOwnerThatWaitsForItsFrozenNode`; `TestPromisesHoldWhileNodesFreeze`; variant 10 of `permit.pml`.
  `TestWithoutSponsorsAnOwnerThatWaitsForItsFrozenNodeStillBelieves` shows what is open.
