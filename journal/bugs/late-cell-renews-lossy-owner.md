# A cell that was late bought a lossy owner more time

- **Found by** the developers.
- **Showed:** in traces of `cases/failover/stuttering-leader-excuses-lossy-owner`, owners whose time was up got 2.6 and 3.9 s more.
- **Cause:** a node took any session that was still attached 2 s past its time for one that had outlived an outage of its cell. It gave it up to 7 s, and stopped telling the client of any limit.
- **Fix:** the cell's answer says for how long it has been down since the touch was due, and only that earns new time. The node always passes the limit on.
- **Cost:** about five bytes for each session in each answer. A cell of 0.6.0 says nothing, and is judged as before.
- **Test:** `TestACellThatIsOnlyLateBuysALossyOwnerNoNewTime`.
