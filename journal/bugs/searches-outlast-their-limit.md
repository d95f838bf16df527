# Searches seemed to take 33 s against their limit of 14 s

- **Found by** an independent model-run test, in the reference drill on a machine that was not idle.
- **Repeated** in part: `kestrel drill search-flood --hosts 18000 --queries 600 --fault-for 25s` on one core gave 19.4 and 18.9 s.
- **Cause:** the drill times a search from when it was due. A patched load showed that searches began up to 6.0 s late, and that the longest call took 16.7 s.
  A later trace had calls of up to 24 s against the load's limit of 15 s, and a bare callback on the same context up to 6.9 s late. In a dump of the caller's goroutines, 809 calls had been woken and were waiting
  for a processor, and none waited for a lock of the library. So the excess is the starved caller's own run queue, through which a call passes twice as it ends.
- **Fix:** none. No run had a wrong answer, since ages are judged as the call returns.
- **Test:** none. The 33 s were not seen again.
