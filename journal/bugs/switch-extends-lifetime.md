# Replacing the authority made short-lived certificates last two years

**Found by** an independent model-run test (`cases/user/switch-extends-lifetime`).

**Showed:** certificates issued for 24 h came back from `cert authority switch` with two years.

**Cause:** the step always used the default lifetime.

**Fix:** each new certificate expires when the one that it replaces would have. **Cost:** a switch is no longer also a renewal.

**Test:** `TestLaterCertificatesKeepWhatWasChosen`.
