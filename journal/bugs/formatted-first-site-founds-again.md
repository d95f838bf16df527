# The first site of a grown cluster took itself for the whole fleet

- **Found by** an independent model-run test (`cases/fleet/formatted-first-site-founds-again`, `cases/fleet/new-disk-at-first-site-hides-hosts`, `cases/fleet/rebuilt-first-region-splits-cluster`, `cases/fleet/last-founder-rejoins-by-chance`).
- **Showed:** a cluster began with one site and grew. On a new disk, that site answered searches with none of the others' hosts, unflagged. If it was also formatted, it founded every group again and granted a held record blank.
- **Cause:** the founding maps overruled the newer topology file, so the node knew of no other site, and a founder took its witnesses only from those maps.
- **Fix:** a file with more sites than the founding maps counts until each of those maps has been replaced. A founder then waits for half of up to five added sites, which know whether the cluster runs.
  A node that knows of no other site, and is not the root's only voter, refuses searches, since its file may be old too (`cases/fleet/new-disk-with-old-topology-hides-hosts`).
- **Failed attempt:** refusing only while the node had no replica at all. That case still failed, from 19 s after the start.
- **Cost:** if `init --update` adds sites before a cluster's first start, founding waits for those witnesses to run.
- **Left:** a site that is formatted by mistake and still has its first topology file cannot be told from a new cluster of one site (`cases/fleet/formatted-site-with-old-topology-founds-again`). No wait would be safe: the others may be cut off for any time.
  Without `format`, such a site rejoins only when another picks it at random for a swap of maps.
  By the code, the same holds for several founders that all have new disks and their first files, and until that swap their searches lack the later sites without a flag.
- **Test:** `TestTheOnlyFounderOfAGrownClusterIsNotAloneOnANewDisk`.
- **Since 0.6.0** [founding names its disks](../founding-on-named-disks.md), and the witnesses and that test are gone. An emptied disk refuses searches until it has the running cluster's maps; before that rule, three emptied founders gave 5 unflagged answers in 20 s.
