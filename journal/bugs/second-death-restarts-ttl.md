# A second death let a move, or a change of voters, restart a TTL

- **Found by** an independent model-run test: `cases/failover/second-death-lets-move-restart-ttl` and `second-death-lets-new-voters-restart-ttl`.
- **Showed:** two owners with a TTL of 10 s died a few seconds apart, while a home moved or a cell shrank. The second's record was granted after about 19 s.
  A random run met it too with a newcomer whose report was needed.
- **Cause:** both wait for unheard owners to expire, once and for all owners together. The first death used up the wait, and the second owner was then timed afresh.
- **Not done:** to wait for each owner, or to refuse the move. Owners that keep dying would then stop every move and every repair of the voters.
- **Fix,** one rule: what the old voters know of the end of a belief goes through the log. A majority's warnings bind it for the round, just as the reports behind an expiry do.
  The leader notes such a session as lapsing, and a freeze or a change of voters that finds it in the same round hands on only the rest of its TTL. The waits stay as they were, and as short.
  A newcomer's clock stands still while it is a learner, so for a lapsing session it goes by real time. The two cases then took 12.2 and 10.2 s.
- **Cost:** one log entry for sessions with a TTL of over 5 s that a majority has missed for 3 s. It has a new field and changes nothing that is saved.
- **Left as it was:** a session that is not yet noted is timed afresh. If it is dead, it has been so for about 3.5 s or has a TTL of at most 5 s. By reading, one that is heard and gets no write through
  is noted up to 3.5 s later, so it can still pass 15 s if another owner's death has used up the wait just then. Notes are in no checkpoint, and a new round voids them until the next warnings. Each errs on the safe side.
- **Tests:** those of `lapses_test.go` in `internal/lab/sim`, in which an owner dies every 4 s; `TestALapseCountsOnlyInItsRound` in `internal/core/lease`; `TestNewVotersOutwaitOnlyTheRestOfALapse` in `internal/core/liveness`; and the two cases.
