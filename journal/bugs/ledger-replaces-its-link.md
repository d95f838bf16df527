# A ledger that was a symbolic link hid restores from its target

- **Found by** the developers, by reading.
- **Showed,** in a test of the package: after a generation had been entered through a link, the ledger that it led to accepted that generation again. A restore into it would repeat fences.
- **Cause:** the new ledger was renamed over the link. The lock was that of the link's folder too.
- **Fix:** a write follows the links first, also to a file that is yet to be made, and locks and replaces the target.
- **Cost:** a restore fails if the target's folder is missing, as on a volume that is not mounted, or cannot be written. Only a read-only ledger of the identity is passed over, as before.
- **Tests:** `TestALedgerIsWrittenWhereItsLinkLeads` and `TestALedgerWhoseLinkLeadsNowhereIsNotReplaced`.
