# A region that froze with its date returned old reports

- **Found by** an independent model-run test (`cases/search/frozen-date-returns-stale`).
- **Showed:** reports over 14 s old, unflagged, for up to a second after the thaw.
- **Cause:** until a message came from outside, nothing on the machine had moved.
- **Fix:** in part. The question is itself a message from outside, so it now carries its caller's date. A lead over the node's date is a freeze or a wrong clock. Up to 1 s, it is added
  to the answer's ages. A longer one holds the query for 5 s, by when every report from before the freeze has expired. The node remembers each lead, since one that is 5 s old hides no freeze.
  No other node is needed, so this works in a region that is cut off.
- **Cost:** a caller whose date is over 1 s ahead waits 5 s for its first answers at each node, and fails if it allows less. Python 0.5.0 needs nodes of 0.5.0.
- **Test:** the case, and `TestACallersLeadCountsAsAFreezeUntilItHasOutlastedEveryReport`.

**Callers with no date** (`cases/search/frozen-date-fools-dateless-caller`) saw old reports for 0.23 s. For them the node now asks another region for the time first. If no reply comes, it holds the query
until every earlier report has expired. That costs a round trip for each such search, a connection, and up to 5 s for those at the start of a split. Six seconds into a split the node stops waiting, so a
freeze within a split still goes unseen. The tests are `TestACallerWithNoDateGetsNoReportFromBeforeAFreeze` and `TestACallerWithNoDateWaitsOnlyAtTheStartOfASplit`.

A caller that froze too sends a date that agrees with the node's. So [every query now asks](frozen-tool-gets-old-reports.md), and those tests have lost `WithNoDate` from their names.
