# Counts collapsed search

- **Found by** an independent model-run test (`cases/density/counts-collapse-search`).
- **Showed:** over 45,000 hosts, 40 whole counts a second at the peak, and 6 when 300 were asked.
- **Cause:** every matching host was sent to the node that was asked. Memory was charged as they arrived, so a query was cut short after its work was done.
- **Fix:** [the groups add them up](../search-counts.md).
- **Left:** a flood of queries that really return tens of thousands of hosts is still charged as the rows arrive.
- **Tests:** the case, and `internal/lab/searchsim/count_test.go`.
