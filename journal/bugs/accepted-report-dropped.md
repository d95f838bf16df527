# A successful report never replaced the last

- **Found by** an independent model-run test (`cases/search/accepted-report-dropped`).
- **Showed:** 14 of 29 reports of a fresh host never appeared.
- **Cause:** a call was dated by its oldest host, and the node skips a row that looks older than the one it has, with its `Last`.
- **Fix:** a request says how much later than its reading each host was measured. The node takes the fresh ones even if another is too old, and applies `Last` in any case. Older nodes ignore the field, and so only overstate ages.
- **Cost:** up to four bytes for each host of a call whose ages differ.
- **Test:** the case, and `TestEachReportOfACallHasItsOwnAge`.
