# Stalls of all nodes put off a failover for up to 50 s

- **Found by** the developers.
- **Showed:** in simulation the leader died with an owner while every node ran for only 0.5 s between stalls. With stalls of 1.2 s the grant took up to 20 s, with 1.6 s up to 34, and with 2.5 s up to 53.
- **Cause:** a sponsor added each of its pauses to the silence that it allowed. The cell then wanted 3 s of service, of which it counted 0.2 s between two stalls.
- **Fix:** a sponsor allows only for its longest pause. Once the permit has run out, a withdrawal that was heard with a majority in touch needs no such service. The three now take up to 13.8, 12.7 and 20.2 s.
- **Failed attempt:** counting a touch that has just been saved as service. It gained nothing.
- **Left:** with stalls of 2.5 s each exchange takes 3 s, and an election, an expiry and a grant need five to seven (`TestLongerStallsOfAllNodesStillPutOffAFailover`).
- **Cost:** a sponsor that stalls again and again withdraws sooner from a node that does too.
- **Test:** `TestASponsorsPausesDoNotAddUp`, `TestAStarvedCellFailsOverInTimeAtEveryMoment` and `TestStallsOfNearlyATTLPutOffNoFailover`.
