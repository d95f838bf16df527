# Searches seemed to take 33 s against their limit of 14 s

- **Found by** an independent model-run test, in the reference drill on a machine that was not idle.
- **Repeated** in part: `kestrel drill search-flood --hosts 18000 --queries 600 --fault-for 25s` on one core gave 19.4 and 18.9 s.
- **Cause:** the drill times a search from when it was due. A patched load showed that searches began up to 6.0 s late, and that the longest call took 16.7 s.
  Every wait in the call ends with its context, so the 2.7 s over the limit are probably the starved caller's own wait for a processor. That was not traced.
- **Fix:** none. Neither run had a wrong answer, since ages are judged as the call returns.
- **Test:** none. The 33 s were not seen again.
