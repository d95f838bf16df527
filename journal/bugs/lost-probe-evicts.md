# One lost probe kept a site with a dead relay

- **Found by** the simulator, in 1 of 4,000 runs, once new faults had shifted its seeds. It was never released.
- **Showed:** a relay died in a region of two sites. The other site renewed through it for 2.2 s, and its healthy owner expired.
- **Cause:** only a candidate's first probe was urgent. That one was held up, and the next waited for `probeEvery`, which is longer than the default TTL.
- **Fix:** while the relay in use stays silent and no other has answered, every beat probes one. That is one empty datagram a beat, and only from a site that nobody answers.
- **Test:** `TestALostProbeDelaysTheReplacementOfADeadRelayByOneBeat`.
