# With a voter absent, a recovery election that followed a rivalry was often wasted

- **Found by** the developers, with a new test in the simulator.
- **Showed:** four voters of five reboot and are vouched for, with 10% loss and clocks up to 30% off. In 2 seeds of 60 a leader took 5 s; the limit is 4 s.
- **Cause:** of two rivals the better stood again at once, before heartbeats had told it of the pledges just made. With a voter absent such pledges do not count, so it had all four and waited out its attempt.
- **Fix:** with a voter absent it stands again early only once the heartbeats of those that it asked have reached its term. The counting is unchanged.
- **Cost:** that second attempt waits for a heartbeat.
- **Test:** `TestVouchedRecoveryElectionIsBriefWithAVoterAbsent`.

## Spoiled attempts were waited out

Of 600 seeds, 7 still took over 3.9 s, where 26 had. In the six that we read, a candidate sat out an attempt that it could not win: its pledges were late, or a peer had pledged to a rival that it never heard.
It now stands again as soon as the pledges or heartbeats show that. `TestASpoiledRecoveryElectionIsHeldAgainAtOnce` has both.

None of those 600 seeds now takes over 3.9 s, and 5 of 2,000 do; the worst takes 6.6 s of the promise's 15. In the three that we read, lost packets kept two candidates from hearing each other, and the second undid the first's win.
