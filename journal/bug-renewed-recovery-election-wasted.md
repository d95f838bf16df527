# With a voter absent, a recovery election that followed a rivalry was often wasted

- **Found by** the developers, with a new test in the simulator.
- **Showed:** four voters of five reboot and are vouched for, with 10% loss and clocks up to 30% off. In 2 seeds of 60 a leader took 5 s; the limit is 4 s.
- **Cause:** of two rivals the better stood again at once, before heartbeats had told it of the pledges just made. With a voter absent such pledges do not count, so it had all four and waited out its attempt.
- **Fix:** with a voter absent it stands again early only once the heartbeats of those that it asked have reached its term. The counting is unchanged.
- **Cost:** that second attempt waits for a heartbeat.
- **Test:** `TestVouchedRecoveryElectionIsBriefWithAVoterAbsent`.

**What is left.** Of 600 seeds, 7 still take over 3.9 s, and the worst 5.6 s. Before, 26 did.
