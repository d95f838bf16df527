# A starved cell evicted a controller that had just joined it

- **Found by** the developers.
- **Showed:** on a full machine, a controller that was handed a record in a new cell lost it after 4 s. After a power cut, sessions were ended 4.4 to 6 s after the election, at first all by followers.
- **Cause:** a newcomer had no late touch to show, and so got no patience. A replica that starts spent its assumed permit on the election. A follower judged by its own machine's load.
- **Fix:** a starved cell gives a session that is not missed a whole permit from its attach, and from the cell's return. A follower of a starved leader takes it for swamped.
- **Cost:** in such a cell, an owner that dies before its sponsors know of it is replaced after 10 s, not 4.
- **Test:** `TestPatienceEndsWithThePermitUnlessASessionShowsLife`.
