# One identity's flood emptied another's searches

- **Found by** an independent model-run test (`cases/search/greedy-identity-empties-searches`).
- **Showed:** 25 of 40 polite searches came back empty.
- **Cause:** relays and members dropped requests in order of arrival, whoever they were for.
- **Fix:** an asker marks the requests of an identity that has eight queries under way. Relays and members give those a queue, and a share of memory, of their own.
- **Cost:** a third queue. Busy identities still share theirs in order of arrival.
- **Test:** the case, and `TestBulkRequestsCrowdOutOnlyEachOther`.
