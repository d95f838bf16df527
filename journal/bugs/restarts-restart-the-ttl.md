# A rolling restart started a long TTL again

- **Found by** an independent model-run test (`cases/failover/restarts-restart-the-ttl`).
- **Showed:** a grant after 17.3 s, with a TTL of 10 s.
- **Cause:** a restarted voter does not know what it last acknowledged, and its request for a new round voided every report.
- **Fix:** after 3 s of silence a voter reports a TTL of over 5 s ahead of time, to all voters, and is bound by that. A restarted voter of a cell with such sessions takes itself to be bound for all, and asks for new rounds only for those that it hears. The case takes 10.2 s.
- **Not done:** taking over the peers' times of silence. They do not bound what this voter acknowledged.
- **Cost:** such a session that returns after 3 s, and each session of such a cell after a voter's restart, waits one more round trip for that voter.
- **Test:** `TestRestartsOfVotersDoNotRestartALongTTL` and `TestALongTTLThatWasWarnedOfIsConfirmedAgain` in `internal/lab/sim`.
