# Each change of node bought an older client 4 s

- **Found by** the developers.
- **Showed:** at 60% loss, a simulated owner that passed no time on kept its record unwritten for 17.3 s.
- **Cause:** only the client could tell its next node how much time was left.
- **Fix:** the cell's answer says what is left of the permits, and a node asks no more for a session that has moved in until it has worked. Of 12,000 such simulated owners none is late.
- **Cost:** none measured.
- **Test:** `TestAClientThatPassesNoTimeOnWritesOrGoes`.
