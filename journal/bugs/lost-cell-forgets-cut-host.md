# A lost cell forgot a silent host

- **Found by** an independent model-run test (`search/lost-cell-forgets-cut-host`).
- **Showed:** a site's node restarted while its cell was lost whole. After `restore --home`, 82 of 82 answers lacked a silent host with no flag.
- **Cause:** the host was listed after the backup, and the restored list passed for whole.
- **Fix:** a list that comes from a file, or is opened empty, gets the lost host with no ID, in the page that opens the home. Only a site adds hosts to its list, so a node that had read it before knows them all. It lists them again and removes that host.
- **Rejected on paper:** flagging even such a node, which would count a silent host that does not exist. Sparing restores into a new cluster, or from a salvage: their lists can lack hosts just as well.
- **Cost:** after a restore into a new cluster, even a planned one, every site needs `kestrel report --forget-silent`. No command does that for a whole fleet yet.
- **Test:** the case, `TestOnlyANodeThatKnewItsListBeforeARestoreCanMendIt` and `TestARestoredListKeepsItsHostsAndHasOneNameless`.
- **A changed case:** with the fix, `search/inventory-outlives-its-cell` got no verdict. Other voters lose their lists and restart too, so they rightly stayed flagged. It now forgets at those as soon as they are filled, so that their flags cannot pass for the judged site's. Its checks are the same, and with `AT_VOTER=1` it still fails without the fix.
