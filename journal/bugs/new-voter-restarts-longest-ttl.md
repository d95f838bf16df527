# A change of voters gave a dead owner the longest TTL again

- **Found by** the developers, in a copy of the simulator whose controllers had TTLs of 5.5 to 10 s. It was not tried on real processes.
- **Showed:** with two of five voters away, an owner with a TTL of 10 s died just as a change of voters was ready. There was no grant within 15 s.
- **Cause:** the change waited for the expiry for only 8 s. The expiry then needed the new voter's report, and that voter times every session afresh.
- **Fix:** a change waits for as long as the longest TTL.
- **Cost:** while owners stay unheard, a change of voters waits 2 s longer.
- **Test:** `TestChangeOfVotersWaitsForTheLongestTTL` in `internal/lab/sim`.
