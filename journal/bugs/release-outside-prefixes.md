# A made-up token passed a certificate's prefixes

**Found by** an independent model-run test (`cases/clients/release-outside-prefixes`).

**Showed:** a certificate of the owner's name that could not even read a key ended its lease, with any session token and a guessed fence.

**Cause:** a session may give up what its narrowed certificate no longer covers, so the node waived the prefixes whenever there was a token. The cell compared only the identity's name.

**Fix:** the node marks such a release, and the cell applies it only for the owner's own session. Any other is answered as fenced, whatever its fence. A cancel outside the prefixes stays allowed: it reaches only its own session's acquires.

**Cost:** one new field in the log.

**Test:** `TestAMadeUpTokenReleasesNothingOutsideThePrefixes`.
