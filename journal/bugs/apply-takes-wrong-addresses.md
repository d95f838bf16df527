# `admin apply` took wrong addresses for every site

- **Found by** an independent model-run test (`cases/upkeep/apply-takes-wrong-addresses`).
- **Showed:** the command exited 0, and old connections kept the fleet healthy. After its regions had been restarted in turn, it was not healthy again within 30 s.
- **Cause:** nothing compared a file's addresses with where the nodes answer.
- **Fix:** for each group with a voter whose peer address changes, the node dials all voters at the file's addresses. It refuses the file if a majority answers at the present addresses, and none would at the new ones.
- **Not shown:** the finder also saw `/readyz` say yes at nodes that were in no group. With wrong addresses for one region, which are still accepted, its restarted nodes were not ready.
- **Cost:** addresses at which nothing listens yet can be applied only for a minority of each group at a time. Addresses for clients are not checked.
- **Test:** the case, and `TestApplyRefusesAddressesThatCostAGroupItsMajority`.
