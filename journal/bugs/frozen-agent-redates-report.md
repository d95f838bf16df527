# An agent that froze in a call dated its report anew

- **Found by** an independent model-run test (`search/frozen-agent-redates-report`).
- **Showed:** agents froze for 20 s with their clocks while their node restarted. Their old values then came back as under 1 s old.
- **Cause:** a refused report is dated again by a new reading of the node's clock. The guard that notices a leap in those readings was reset by a new run of the node, or by a stand-in.
- **Fix:** nodes keep one time among them, so the guard now holds across runs and nodes. A report also counts as older by any time that the date has run ahead of the machine's clock since it was measured.
- **Cost:** a call can be refused as too old if the date is set forward during it, or if its stand-in's time is far ahead of its node's.
- **Test:** the case, and `TestAReportIsNotDatedAnewByANodeThatRestartedDuringAFreeze`. Only the case covers the date.
