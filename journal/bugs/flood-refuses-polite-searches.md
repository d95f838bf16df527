# A flood got a polite client refused where there are no identities

- **Found by** an independent model-run test (`cases/search/flood-refuses-polite-searches`).
- **Showed:** 15 of 40 polite searches were refused.
- **Cause:** the rate was shared by identity, and all plain clients are one.
- **Fix:** those are told apart by their connections. Clients with one certificate still have one share.
- **Cost:** none.
- **Test:** the case, and `TestCallersWithoutCertificatesShareTheRateByConnection`.
