# Agents of 0.6.0 no longer matched their zone

- **Found by** an independent model-run test (`cases/placing/old-agents-leave-their-zone`).
- **Showed:** once the nodes were upgraded, a complete answer for `zone = 1b` was empty, and one for `zone != 1b` had that zone's host. 0.6.0 answered both rightly.
- **Breaks:** promise 4, until every agent is upgraded.
- **Cause:** an agent of 0.6.0 sends `1b` as the number 1. `member` in `core/search/query/parser.go` now matches it only as text.
- **Fix:** that part of [the earlier fix](typed-labels-pass-for-numbers.md) is undone. An unquoted word in a query equals its text and its number, as in 0.6.0. New agents still report it as text.
- **Cost:** unquoted, `zone = 1b` also matches a host whose zone is the number 1. Agents of 0.6.0 round long IDs, which match their neighbours until those agents are upgraded.
- **Test:** `TestMatching`, where two rows had demanded the faulty rule. They now quote their values.
