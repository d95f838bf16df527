# Two cancelled requests split a bundle

- **Found by** the developers: `TestChainsStayWholeUnderChurn` failed once on a busy machine, and passed 32 times alone. With 24 copies on four cores, 10 of 40 runs failed. A trace of the cell's records and the clients' events showed this cause and that of [regrant-splits-bundle](regrant-splits-bundle.md).
- **Showed:** a chain of four went to two owners, as three and one, and could stay so.
- **Cause:** a bundle came to a session in answer to two requests, or to a request and a handoff, and the session gave up. The last cancel returned its own records to the lot of their former owner. Those that had waited for them stayed in the caller's lot.
- **Fix:** the last cancel returns all that has waited with its records.
- **Also:** the trace showed that a caller could give up while the answer waited for a confirmed renewal. The library then dropped that answer but kept the rest of the bundle, on which `Work` could begin before the recall came. It now gives up all that came in one piece with the answer.
- **Cost:** none measured.
- **Test:** `TestALotThatAnswersTwoCancelledRequestsStaysWhole` in `internal/core/lease`; `TestNoWorkStartsOnWhatCameWithTheAnswerToAWithdrawnRequest` in `client`.
