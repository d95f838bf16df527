# A cut-off site's hosts were forgotten once its roll had new keepers

- **Found by** an independent model-run test (`search/new-keepers-hide-cut-hosts`).
- **Showed:** a site was cut off with five hosts. Another was retired, which gave the first group other members. When the first was retired 45 s later, 51 of 76 answers lacked the hosts with no flag.
- **Cause:** the old member dropped its rolls with its membership. The new ones answered each other's ping, so each took the other to have the roll.
