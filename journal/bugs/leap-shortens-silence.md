# A leap of the fleet's time shortened the wait for silent hosts

- **Found by** an independent model-run test, reading a failure of the audit.
- **Showed:** just after a restart, a host's flag ended 14.67 s after its last report, not 15.
- **Cause** (likely; the audit's failure was not reproduced): only the part of a leap after the node's next timer was taken out of hosts' silence.
- **Fix:** the whole leap is.
- **Cost:** a pass over the site's hosts at each leap.
- **Test:** `TestALeapOfTheFleetsTimeIsNoSilence`.
