# A revocation left out the certificates of a retired authority

- **Found by** the developers, by reading.
- **Showed,** in a test of the package: after `cert authority retire`, `cert revoke` named an old certificate as revoked, and did not list it. A client that had the new list, and not yet the new `ca.crt`, still accepted it. `init --for-restore` did the same with the old nodes.
- **Cause:** both skipped certificates that count as revoked, which those of a retired authority do. But the new `ca.crt` goes out a region at a time.
- **Fix:** only a serial that is in the list is skipped.
- **Cost:** a longer list.
- **Test:** `TestARevocationReachesSitesThatStillTrustARetiredAuthority`.
