# An upgrade from 0.4.0 forgot a host that was cut off

- **Found by** an independent model-run test, as a lead.
- **Showed:** a host was cut from its node, and the fleet was upgraded. 47 of 94 answers lacked it with no flag.
- **Cause:** 0.4.0 saves no hosts, so the new node has nothing to learn the name from.
- **Fix:** the node cannot know the name, but it can know that it may lack one. On a disk of such a release it awaits a nameless host, as after a restore. None of 94 answers is then unflagged.
- **Cost:** after an upgrade from 0.4.0 or older, searches are flagged until `report --forget-silent --all-sites`. The audit's upgrades now take that step.
- **Test:** `cases/search/upgrade-forgets-cut-host` and `TestOnlyADiskFromBeforeHostsWereSavedMayLackSome`.
- **A first version** wrote its mark before the maps were checked, and so touched a folder that it then refused. `TestNewerFormatIsRefusedUntouched` showed that.
