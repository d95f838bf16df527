# `hold` left `su` stopped

- **Found by** an independent model-run test (`cases/runtimes/hold-leaves-su-stopped`).
- **Showed:** after four doubts, 3 to 5 of 8 holds kept their records, each with a stopped `su` over a job that had ended.
- **Cause:** the guard continued parents first. `su` then found its child stopped, and stopped itself.
- **Fix:** children are continued first. A wrapper may still have seen the stop just before its own, so for 2 s the guard continues any parent that stops. An inner `hold`'s program is left to its own guard, whose lease may be over.
- **Cost:** in those 2 s, an operator's own SIGSTOP of a parent is undone.
- **Test:** `TestAWrapperThatStopsItselfAfterAPauseIsContinued`.
