# A neighbour's retirement benched a standby for good

- **Found by** an independent model-run test (`cases/upkeep/neighbours-retirement-benches-standby`).
- **Showed:** a standby opened its session at a neighbour while its own node restarted. Once that neighbour was retired, the standby was draining, and had no grant 30 s after an owner's death.
  Conversely such a session escaped its own site's drain, and `--safe-to-stop` said yes for that site while it held records.
- **Cause:** drains went by the site at which a session was opened, and not by its own.
- **Fix:** drains, their counts and `--safe-to-stop` go by the session's own site. A drain by `name@site` takes either. It needs format 7.
  A session that was benched before that is corrected at its next attach, or at the next drain of any kind.
- **A regression of the first fix:** its own site's retirement then benched such a session for good, which `failover/retired-site-splits-upgrade` showed. It now counts as the neighbour's once its retiring site [is silent or gone](retirement-overlooks-own-controller.md).
- **Cost:** none.
- **Tests:** `TestASitesDrainIsForItsOwnControllersWhereverTheyOpened`, `TestAStandbyThatANeighboursDrainBenchedBeforeTheUpgradeServesAgain`.
