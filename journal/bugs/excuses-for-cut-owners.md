# Restarts, grants and a pausing leader gave cut owners more time, and two pauses evicted healthy ones

- **Found by** an independent model-run test of `cb96ccf`. All but the first were regressions from it, for TTLs of over 5 s, and never released.

| Case in `cases/failover` | Showed | Cause | Fix | Then |
|---|---|---|---|---|
| `pausing-leader-keeps-cut-owner` | Grants after 22 s | Each pause of 2 s left the cell leaderless, which gave every owner 7 s again | Spells of under 3 s add nothing after 7 s, if another session has stayed proven all along | 9.7 s |
| `restarts-excuse-cut-owner` | 17 s, and 14.5 s after `33666f4` | A restarted voter gave the time for a proof afresh. It also took unproven renewals, which voided its earlier warnings | It takes none before a proof. It goes by the other voters' warnings, but waits one TTL, for which its earlier run may have vouched | 11.3 s |
| `cut-heir-with-long-ttl` | 17.4 s | An heir that its grant did not reach had 10 s, in a failover that was already under way | A session whose proofs end within 4.5 s of a grant that it was sent has only its TTL | 13.5 s |
| `two-pauses-evict-long-ttls` | 9 of 12 evicted | For 1.2 s after a silence no renewal was taken, so the first pause's deadline ended the second | They are taken if the TTL has room for that, but do not restart the time for a proof. Otherwise they put off the report, up to 12 s from the last proof | None evicted |

- **Failed attempts**, both at the last: a limit of the TTL and 2 s still evicted a TTL of 7 s. Putting off the report although unproven renewals followed failed `TestDelayedRenewalsTakeNoLongTTLPastTheBound`.
- **Cost:** an heir with a long TTL rides out less in its first 4.5 s. A restarted voter confirms a long TTL only once that is proven.
- **Left**, found by reading. The first and third have tests, `TestTwoOutagesInARowStillEvictALongTTL` and `TestAPowerCutStillTakesALongTTLPastTheBound`:
  - Two pauses, less than 1.2 s apart, evict a TTL of about 6.5 s or more if it cannot be believed again within 12 s of the first.
  - An heir's TTL still adds to the dead owner's, so two long ones can pass 15 s.
  - Voters that restart before any has warned, which takes about 5 s from a cut, must wait a whole TTL from then.
  - A pausing leader still excuses cut owners if no other session of the cell stays proven.
- **Tests:** those of `excuse_test.go` in `internal/core/liveness`, and the cases.
