# An old roll displaces a newer one

- **Found by** an independent model-run test (`cases/search/old-roll-hides-cut-hosts`, `old-roll-revives-retired-hosts` and `cut-site-awaits-retired-guests`).
- **Showed:** hosts joined or retired while their site was cut off from its region. After a restart, 58 of 107 answers lacked five cut-off hosts with no flag; or the site stayed flagged for hosts that had retired.
- **Cause:** rolls carry no order, so any member's reminder displaces the saved one. And members tell a running site only of hosts that others hear now, not of those that retired at a stand-in.
- **Open.** No fix has been tried. One idea: number each site's rolls, let the newest win, and take the union where the order is unknown.
