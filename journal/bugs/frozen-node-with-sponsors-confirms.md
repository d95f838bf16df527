# A frozen node confirms renewals past its permit

- **Found by** an independent model-run test.
- **Shows:** a node loses TCP, and its virtual machine is frozen for 3 s. Its controller, on another machine, believed for 2.2 s beside the heir. The promises excepted the same for a node without sponsors.
- **Cause:** only the node's clock said whether a renewal lay within a permit.
- **Fix:** a second clock must agree. Renewals now carry the controller's, as `sent_at_us`. For one that does not, two sponsors' clocks stand in, which their answers carry.
  With neither, a permit covers only the renewals that came before its touch left. The exception for nodes is gone.
- **Cost:** up to 10 bytes in each renewal, and 20 in each sponsor's answer. An owner with no clock, at a node with no sponsors, needs five touches in a TTL and doubts in an election.
  Sponsors of 0.6.0 give no clock and are taken to agree, so clients of 0.6.0 are safe only once the nodes are upgraded.
- **Rejected:** counting renewals as a clock. A controller may renew as seldom as it likes.
- **Tests:** `TestAFrozenNodeConfirmsNothingPastItsPermit`, with and without sponsors and clocks; `TestAnOwnerWithoutAClockOrSponsorsStaysConfirmed`; variant 10 of `permit.pml`.
