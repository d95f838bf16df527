# A relay that was cut from other regions blinded its neighbours

- **Found by** an independent model-run test (`cases/search/cut-relay-blinds-neighbours`).
- **Showed:** 35 of 35 answers lacked a healthy region, which they said did not answer.
- **Cause:** the relay's empty answer counted as a reply, so it stayed the favourite.
- **Fix:** an asker whose relay reached no region prefers its second relay for a minute. Only those two take turns, so a dark region causes few handshakes. A relay that reaches some regions is kept.
- **Cost:** about one answer a minute is short, and flagged, while the cut lasts.
- **Test:** the case, and `TestARelayThatReachesNoRegionIsPassedOver`.
