# A retired node went on taking reports

- **Found by** an independent model-run test (`cases/search/retired-site-swallows-reports`).
- **Showed:** 20 of 20 answers lacked its hosts with no flag, and no agent noticed.
- **Cause:** the node kept its last topology, and the others ignored it.
- **Fix:** a node refuses reports once its maps say that its site is being retired or is not in the fleet, and the library takes the next address.
- **Cost:** hosts must move when a retirement starts, and the site is flagged until it ends.
- **Test:** the case, and `TestARetiredSiteRefusesReports`.
