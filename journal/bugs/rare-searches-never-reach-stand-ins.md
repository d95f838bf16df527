# Rare searches never reached a far group's stand-ins

- **Found by** an independent model-run test (`cases/search/rare-searches-never-reach-stand-ins`).
- **Showed:** half the live hosts were missing in 10 of 10 answers, 6 s apart.
- **Cause:** a suspicion lapsed after 2 s without traffic, and each search spent its second on the dead members again.
- **Fix:** a suspicion of a node in another region stands until it answers a probe, which goes beside the request.
- **Cost:** the first search after the members' return asks a stand-in first.
- **Test:** the case, and `TestRareSearchesReachTheStandInsOfAFarGroup`.
