# A witness of the time vouches though it froze too

- **Found by** an independent model-run test (`search/frozen-witness-vouches`).
- **Shows:** two regions of three freeze with their clocks, dates and tools. For up to 0.2 s after the thaw, in 4 of 6 runs, unflagged answers have reports that are 14 s old.
- **Cause:** a node asks only the nearest other region for the time. The third region's next message ends it.
- **Open.** The manual used to assume any machine that did not freeze. It now names the one that is asked.

We built a prototype in which each query waits for a node of every other region. Among five simulated regions of eight sites it took 41% more messages and 27% more connections, and both grow with the number of regions.
The simulator did not show the fault with or without it, since it keeps the third region's messages for the thaw.

It was not kept, since it is sound only if no answer passes without every reply. A region that is dark looks like the one that did not freeze, so while any region is dark,
every search in the fleet would have to be flagged, even of one healthy site. `TestAnAnswerNamesWhatIsMissing` forbids that. To go on after a time limit would narrow the window, and not close it.
Not tried: that, with each region's relays asking for many queries at once.
