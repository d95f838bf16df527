# A request behind sixteen acquires recalled nothing

- **Found by** an independent model-run test (`cases/history/request-behind-many-acquires`), before any release had it.
- **Showed:** sixteen goroutines of a session wait in `Acquire`, and a seventeenth calls `Request`. It waited out its 20 s, and the owner kept the record. Behind fifteen, and in 0.5.0, it took under 0.1 s.
- **Cause:** a session [takes at most 16 places](../facts-in-the-cell.md#a-second-acquire), and further calls wait for one. That suits a call that only waits. A request that is not sent recalls nothing, so no place ever came free.
- **Fix:** a request is sent even so, unless the session has one in the queue already. A session then has at most 17 places.
- **Test:** the case, and `TestARequestGetsAPlaceBehindAllThatASessionMayTake`.
