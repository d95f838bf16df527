# A failed recovery election unseated the machine that was seated after it

- **Found by** the developers by reasoning, and shown by an independent model-run test (`cases/media/failed-election-unseats-successor`).
- **Showed:** a voter came back for 0.4 s, and a healthy one gave up all its votes. With two good voters of three, nothing was granted.
- **Cause:** a recovery election [names runs](old-machine-stops-group.md) before it is won, and a name voided every earlier run of its site for good.
- **Fix:** such a name is an *offer*, and keeps its election's term. It says nothing against a run that was seated in that term or later. Had the first election been won, a pledge in the second would have brought its name along.
  A run that is heard to vote, or is swapped in, is named for good, and an offer remembers the latest such run beneath it.
- **Rejected:** letting the seated run take a higher number and keep its identity. A late word of the failed election could then lift it above a run that a third election had seated.
- **Cost:** up to 30 bytes for each open offer. It takes format 7, since 0.6.0 would pass an offer on and never make it final.
- **Limit:** the vote is still lost if the failed election had the higher term, or the successor came in by a change of voters. After a vouch its term is the higher, unless the failed election rested on one too. The Spin model has no seat terms, and was not extended.
- **Tests:** the case, `TestOnlyAnOfferFromBeforeItsSeatSparesAnEarlierRun`.
