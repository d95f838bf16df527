# A renamed site was given a certificate for its old name

**Found by** an independent model-run test (`cases/user/renamed-site-gets-old-name`).

**Showed:** after the guide's steps for a new host name, `config check` said OK and clients of that name were locked out.

**Cause:** `cert issue` reads the fleet directory's topology, which only `init --update` changes. The guide left that step out, and nothing compared certificate and address.

**Fix:** the guide has the step, and `config check` refuses a certificate that does not cover the site's two client addresses. It costs nothing.

**Test:** `TestLaterCertificatesKeepWhatWasChosen`.
