# A datagram that came seconds late restarted a cut owner's long TTL

- **Found by** the developers, in the simulator with TTLs of only 5.5, 7 and 10 s. It was not seen on the real programs.
- **Showed:** no grant within 15 s for the record of an owner that was cut off one way.
- **Cause:** a voter compared a renewal only with the last that it had taken. So a proven one from before the cut counted, although 5 s of unproven ones had overtaken it.
- **Fix:** for a long TTL, a renewal that is over 3 s behind the newest heard is only echoed.
- **Cost:** none measured.
- **Test:** `TestAProofThatLaterRenewalsHaveOvertakenRestartsNoLongTTL`.

## The other late runs

With those TTLs, 5 of 3,000 seeds missed the 15 s. Four had clocks up to 30% off, which alone can make a TTL of 10 s last 14 s.
With sane clocks 4 of 10,000 missed it before this fix, one of them for the cause above. By their stories, the others met several faults at once, and are open:

| Seed | What added up |
|---|---|
| 259 | A recovery election's candidate crashed just after a disk had stalled. The others allowed 8 s for that disk before they stood |
| 5767 | The majority needed a replica that had to copy a snapshot first, and several owners had died |
| 8828 | After reboots of four voters the record went to a dead waiter, and a home then arrived with that session |
