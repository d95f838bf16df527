# A dropped address stayed in a certificate

- **Found by** an independent model-run test (`cases/user/dropped-address-stays`).
- **Showed:** after `cert issue --host 2001:DB8::1`, `--drop-host 2001:db8::1` exited 0 and kept the address.
- **Cause:** the authority's list of added names, itself a fix of this release, kept each as it was typed. A certificate keeps an address's bytes.
- **Fix:** addresses get one spelling before they are compared or recorded.
- **Cost:** none.
- **Test:** `TestAnAddressIsDroppedHoweverItIsSpelled`.
