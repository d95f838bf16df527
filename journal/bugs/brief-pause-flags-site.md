# A pause of 0.4 s flagged a site for 3 s

- **Found by** a drill on 500 machines, in which 4 to 11% of answers were flagged with no fault.
- **Cause:** a node that woke late marked its site partial, in case a new host's report was still in a socket.
- **Fix:** [it backdates its batches instead](../search-flags.md).
- **Tests:** `cases/search/brief-pause-flags-site`, `TestBriefPausesOfAMachineFlagNothing` and `TestANewHostIsNotHiddenBehindARunOfBriefPauses`.
