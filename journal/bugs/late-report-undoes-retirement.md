# A report that was held up undid its host's retirement

- **Found by** the developers, with the audit (`audit-identity`).
- **Showed:** a site stayed flagged for a host whose held reports had been released together with its last word.
- **Cause:** a report with no date looks like a new announcement, and `Retire` has no date to compare with.
- **Fix:** the Go library numbers its calls, and the node heeds none that a later one of the same sender has overtaken, in either direction. It remembers a retirement for 5 minutes.
- **Cost:** 11 bytes a call, and up to 20,000 remembered retirements at a node.
- **Test:** `TestACallThatWasHeldUpUndoesNoLaterOne` and `TestARetirementIsPlacedAfterEveryEarlierReport`.

A first fix compared only dates. That still serves callers that send no numbers: Python, whose reports all have dates, and clients of 0.4.0.
