# A swamped cell kept a dead owner's records

- **Found by** [the drill of 320 nodes](../shedding-at-the-client.md#the-320-nodes) on eight cores.
- **Showed:** one owner of a dark region's forty was ended after 17 s, and in the next run one took 20 s. When other work shared the cores, nearly none was ended in 40 s.
- **Cause,** by the logs and the code, since the registers were not traced: a swamped cell that has seen any touch late in the last 10 s does not count as serving.
  We had held that this spares only owners that still renew. But a permit without supports needs 4 s of service to run out, and a withdrawal needs up to 3 s after a long time without.
- **Fix:** for a session whose sponsors have withdrawn, excused time counts while most sessions' touches come in time. It is ended after 3 s of that, once its belief is over.
- **What remains:** a cell in which most touches are late still ends nobody. And a starved sponsor puts off its withdrawals by all the time that it has been late itself.
- **Test:** `TestASwampedCellEndsASessionThatItsSponsorsMiss` in `internal/core/permit`.
