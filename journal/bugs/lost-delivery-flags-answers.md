# A lost delivery was not sent again, and flagged answers

- **Found by** an independent model-run test, which saw that `TestLossRarelyFlagsAnAnswer` had been loosened after it failed.
- **Showed:** with 1% of messages lost, 1.55% of the test's answers were flagged, where it allows 1%. No answer was wrong.
- **Cause:** a porter asked a member for a receipt only every 0.6 s. So it missed most lost deliveries, and a second loss left their sites uncovered.
- **Fix:** every delivery asks for a receipt. Over 60 seeds the mean fell from 0.83% to 0.58%, and the runs at 1% or more from 14 to 5.
  Asking for a receipt for every offer too gave no gain on 12 seeds.
- **Cost:** up to four empty messages a second from each group to its porter, where there were under two.
- **Test:** `TestLossRarelyFlagsAnAnswer`, as it was in 0.4.0, and its mean over 12 seeds.
