# A home without a majority stopped placements elsewhere

- **Found by** an independent model-run test (`cases/placing/dead-home-stops-placing`).
- **Showed:** 9 of 16 jobs ended with an unknown outcome, though another home had room.
- **Cause:** one attempt had all the call's time. And nodes offered a home's hosts by their last read of it, without end.
- **Fix:** after a third of the time that is left, an attempt gives way if another home has a host with room. Nodes [stop offering such hosts](full-host-shows-empty-at-stand-in.md).
- **Cost:** one more search for a slow attempt.
- **Test:** `TestPlacingGetsPastTheBestHostsAndSaysFullOnlyIfItKnows`.
- **Rejected on paper:** a fixed time for each attempt, which would fail every job at a home that is only slow.
