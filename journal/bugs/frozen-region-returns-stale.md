# A region that froze with its clocks returned old reports

- **Found by** an independent model-run test (`cases/search/frozen-region-returns-stale`).
- **Showed:** reports over 14 s old, unflagged, for up to 1.06 s after the thaw.
- **Cause:** the node learnt of the lost time only from the next message from outside.
- **Fix:** in part. Before each answer a node compares its clock with the date. What the date has gained is added to the ages of that node's answers for 5 s. It is not passed on, since it may be only a correction of the date.
- **Cost:** a date that is set forward by seconds empties and flags that node's answers for 5 s.
- **Test:** the case, and `TestTimeThatOnlyTheDateShowsAgesAnswersForAWhile`.

**What is left.** The case leaves the date running. If the date stands still too, and is corrected late or never, the window is as it was. See [the next bug](frozen-date-returns-stale.md).

**What cannot be known.** Take a region that is cut off, and the same region frozen for a minute with every clock. Until a message comes from outside, each process reads the same
in both, so it answers the same: old reports in the second, or nothing in the first. Waiting for another region before each answer would close the window, but a cut-off region
could then not search its own hosts, and each local query would take a round trip. It was later built for callers with no date. A caller that freezes after the library's last look at the clock is beyond even that.
