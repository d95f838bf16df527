# A link to a ledger that was yet to be made stopped `init --for-restore`

- **Found by** an independent model-run test (`cases/restore/ledger-link-stops-for-restore`).
- **Showed:** the operator's ledger was a symbolic link to a shared one, which no restore had written yet. The command moved the sites' folders away, and failed with a message about the authority.
- **Cause:** it copies every file of the operator's identity, and took a link that leads nowhere for an error.
- **Fix:** there is nothing to copy, so it goes on.
- **Cost:** none.
- **Test:** `TestALinkToALedgerThatIsYetToBeMadeStopsNoRestore`.
