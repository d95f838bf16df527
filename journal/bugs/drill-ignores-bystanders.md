# A drill passed although healthy owners' writes failed

- **Found by** an independent model-run review: the reference passed with 62 such writes, and a record that stalled for 44 s.
- **Cause:** the verdict counted failed writes only in the drills that asked for it.
- **Fix:** a write that fails, or takes over 15 s, fails every drill. A fault excuses only its own controllers' writes, or all if it stops cells, and only until 5 s after its end. Silenced controllers' writes are not counted, as before. Three drills that take away capacity on purpose are exempt.
- **The stall** runs from a failed write to the record's next saved one, so it includes the time for which nobody wrote. It gets no limit of its own.
- **Cost:** a drill on a machine or link that is too small for its load now fails when it sheds writes.
- **Test:** `TestABystandersWriteMustBeSavedUnlessAFaultStopsIt`.
