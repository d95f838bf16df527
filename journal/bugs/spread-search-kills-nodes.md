# One search ended the nodes that served it

- **Found by** an independent model-run test (`cases/placing/spread-search-kills-nodes`).
- **Showed:** an ordered search with `--max-per`, just after hosts had turned to a stand-in, ended one or two further nodes with an index out of range.
- **Cause:** an ordered list read its cut-off from its last place. Dropping a moved host's older report, and then the younger for the spread, left it shorter than that.
- **Fix:** the cut-off is a field. The list keeps one report for each host and value of the spread, the better ranked, so it never shrinks. A panic in the work of one query, at the node asked, a relay or a member, is now logged and costs only that query.
- **Cost:** a spread answer is flagged for up to 5 s while it meets a host under two values.
- **Test:** `TestSpreadsAgreeWithAPlainModelWhileSitesTurnToStandIns`, `TestEveryKindOfQueryAgreesWithAPlainModelWhileHostsMove` and `TestAPanicInTheWorkOfAQueryCostsOnlyThatQuery`.
- **A first test was too weak.** Random queries over 60 hosts showed wrong answers on the old list, but not the crash. That takes a crowded group, and whole sites that move.
- **Not contained:** a panic in a cell's read of records. There it may mean damaged state, and the node must stop.
