# Two lossy voters passed the lead back and forth

- **Found by** `cases/failover/heavy-loss-keeps-leases`, with 15.8 and 16.9 s, after [the owners' own rule](../lossy-ways.md) had been mended.
- **Showed:** the cell had no working leader for 11 s, and then served for 4 s before it ended anyone. Its two voters in the lossy region led in turn, four times, though each named only sound successors after the first.
- **Cause:** a voter that has been passed over stands after those that could lead. It counted only those that heard it, and under loss often none did. So it stood at once, with the longest log.
- **Fix:** it also waits for any that it merely hears, and that are in touch with a majority.
- **Test:** the case, which then took 12.0 to 13.1 s in six runs. The simulator has no loss for one region alone.
