# A switch of authority dropped names that had been added with `--out`

- **Found by** an independent model-run test, as a lead.
- **Showed:** after `cert issue node/SITE --host NAME --out DIR`, the certificate that `cert authority switch` made for the site lacked the name. So did those of a renewal and of `init --for-restore`. A dropped name came back.
- **Cause:** each took the names from the certificate in `sites/SITE`, which `--out` leaves as it is.
- **Fix:** the authority records each `--host` and `--drop-host` in `ca/hosts/SITE.yaml`, and all three apply that. A switch also adds the site's addresses in the topology.
- **Rejected:** the names of all the site's certificates that are in force, which would bring dropped ones back.
- **Cost:** one file for each site with such names. Those that an earlier release wrote with `--out` must be given once more.
- **Test:** `TestNamesThatAreEditedInAnotherDirectoryCarryOver`.
