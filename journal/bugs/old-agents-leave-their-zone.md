# Agents of 0.6.0 no longer matched their zone

**Open.**

- **Found by** an independent model-run test (`cases/placing/old-agents-leave-their-zone`).
- **Showed:** once the nodes were upgraded, a complete answer for `zone = 1b` was empty, and one for `zone != 1b` had that zone's host. 0.6.0 answered both rightly.
- **Breaks:** promise 4, until every agent is upgraded.
- **Cause:** an agent of 0.6.0 sends `1b` as the number 1. `member` in `core/search/query/parser.go` now matches it only as text.
