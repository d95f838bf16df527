# A test aimed its command at no leader

`TestAMoveEndsAlthoughItsDriverAndItsCallerDie` panicked once in its set-up, before any fault. It looked up the site that one status named as the cell's leader, and found none.
Its writers are in another region, so the leader was most likely handing over to it. The run kept no log that could show that.
The test now waits for a status that names a leader, as does `TestRecordsNeedNoParent`. Their faults and checks are the same.
