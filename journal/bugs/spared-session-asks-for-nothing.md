# A session that a swamped cell spared could never work again

- **Found by** the developers, in a trace of [the power cut on four cores](power-cut-evicts-owners.md).
- **Showed:** healthy owners saved nothing for a minute and were then evicted, though the cell answered each of their touches within seconds.
- **Cause:** a starved node misses datagrams, so its ways look lossy. There a session gets time only by working, and one whose time is up cannot work. Its touches asked for 0 ms.
  A cell's word that it had been down gave new time. A cell that blamed its own load gave no such word.
- **Fix:** it does now. The minute of patience still counts from the first touch that it excused, until the session earns time itself.
- **Cost:** such a session that never works can be kept 7 s past that minute.
- **Tests:** `TestASessionThatASwampedCellSparesGetsTimeToWork` and `TestTimeToWorkDoesNotRenewASwampedCellsPatience`.
