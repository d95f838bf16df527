# One identity's cancels let another's cancelled acquire apply

- **Found by** an independent model-run test, as a lead from reading.
- **Showed:** in the state machine, an acquire that had been cancelled was granted once another identity had sent 65,536 cancels under made-up sessions. Any controller, even a read-only one, could send those to any home.
- **Cause:** a cell remembers a bounded number of cancels that overtook their acquires, and forgot the oldest, whosever they were. The node waived a cancel's prefixes for any token, so that a narrowed session can take back its acquire.
- **Fix:** the cell forgets those of the identity that has most, which needs format 7. The node waives the prefixes only for a session that is open there.
- **Cost:** each remembered pair of session and home also keeps its identity's name.
- **Test:** `TestNoIdentityPushesOutAnothersCancels`. `TestSecurity/every_method_is_guarded` calls each method of the schema, streams too, under each role.
