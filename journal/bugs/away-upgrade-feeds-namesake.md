# An upgrade gave a controller's records to its namesake at the neighbour

- **Found by** an independent model-run test (`cases/clients/away-upgrade-feeds-namesake`).
- **Showed:** every site ran a controller of one name. One had opened at a neighbour, and was upgraded once its node was back. All its 10 records went to the neighbour's own controller, whose capacity was 1.
- **Cause:** two sessions counted as one controller if they had the same name, and either the same site or the same own site. The first made the neighbour's a successor, which needs no capacity.
- **Fix:** only the own site counts, in the node and in the cell. The neighbour's controller is an heir like any other.
- **Cost:** if both sessions of an upgrade open at the neighbour and only one can name its own site, the new one is a mere heir too. A library of 0.4.0 cannot name it.
- **Test:** `TestTheNeighboursNamesakeDoesNotTakeThePlaceOfASessionThatOpenedThere`.
