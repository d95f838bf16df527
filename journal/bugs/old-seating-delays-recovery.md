# A slow disk in one recovery election held up the next for 16 s

- **Found by** the developers, with seed 5528 of the simulator as it then was.
- **Showed:** every voter answered, and the only one that could win did not stand for 10 s. The grant missed the 15 s.
- **Cause:** a winner and its voters [wait four of the slowest writes](slow-disks-never-recover.md) before they stand again, so that all can take their seats. That wait ran on after they had.
- **Fix:** it ends once an entry of the election's term is applied.
- **Failed attempt:** comparing the terms at each look. The next pledge raises the term, which brought the wait back.
- **Test:** `TestASlowDiskInOneRecoveryElectionDelaysNoOther` in the simulator.
