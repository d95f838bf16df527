# Every heir took itself for late

- **Found in** the logs of [a quarter of the grown fleet](../a-quarter-of-the-fleet.md): right after the fault, nodes of the five inheriting regions said that sponsors had taken 1.7 to 3.5 s. The grown fleet had said the same, and we had blamed cold tunnels.
- **Cause:** an heir takes the sponsors of the lost cell's regions. One is its own, and one is dark, so the panel's second answer was from before the fault. It then counted all renewals since as unanswered, though it had never been sent them.
- **Effect:** the node counted as late, and so asked its neighbours how they fared, in the middle of the burst. The new panel counted as failing, so the next permit named no supports.
- **Fix:** a panel has waited at most since it was made. `TestANewPanelHasNotWaitedForTheRenewalsBeforeIt` shows it. The gain was not measured by itself.
