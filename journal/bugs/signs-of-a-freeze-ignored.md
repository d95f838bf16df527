# Nodes ignored two signs that they had frozen

- **Found by** the developers, by reading.
- **Showed:** only in the tests below. Neither was run on real processes.
- **Cause:** a query that trusts near clocks ignored the node's date and the caller's once a neighbour had answered, though that may have frozen too. And a report that was dated in the node's future was only refused.
- **Fix:** for 5 s after either date leaps, such a query asks the far witnesses. A report from over 0.1 s ahead makes its site partial at once.
- **Cost:** a round trip to the other regions for those 5 s, which includes a caller's first 5 s if its date is over 50 ms ahead. If no witness replies then, the lead is added to the ages.
- **Test:** `TestADateThatSuggestsAFreezeEndsTheTrustInNearClocks` and `TestAHostThatKeptTimeShowsThatAllTheNodesFroze`.
- **Rejected on paper:** letting a report age the site's others. One agent could then hide them all.
