# A tool that froze with its region got old reports

- **Found by** an independent model-run test (`search/frozen-tool-gets-old-reports`).
- **Showed:** 10 of 108 answers had reports over 14 s old, unflagged, for 0.26 s after the thaw.
- **Cause:** a caller's date excused the node from asking another region for the time. A date that froze too shows nothing.
- **Fix:** every query asks, while its pulls are under way, and its result waits for the reply. One that has waited over 1 s is fetched again. One that is empty and flagged need not wait.
  A site whose porter does not answer starts asking by itself, since no member can warn it when it is cut off alone.
- **Cost:** a local search takes a round trip to the nearest other region, 83 ms in place of 3 at p99 among 3,000 simulated sites. One that goes there anyway takes no longer. Each query is two more messages, 74,000 a second in all in place of 63,000, and each node that is asked
  keeps a connection to another region. In the first 6 s of a split, or when its two nodes in each other region are down, answers wait up to 5 s.
- **Test:** the case, and `TestACallerGetsNoReportFromBeforeAFreeze`. The simulator no longer allows 3 ms after the thaw.

We first chose not to pay that cost. A first version asked before it pulled: answers took both times, slow dials caused more dials, and searches in a split missed their 1.1 s.

Two simulator tests had passed by the luck of their seed. A restarted site's flag lasted until the batch after its 15 s, which is now made at once. `TestLossRarelyFlagsAnAnswer` failed on 3 of 12 seeds
before the change and on 4 after it, with means of 0.82% and 0.84%. Holding only their mean to 1% was looser, so [its cause](lost-delivery-flags-answers.md) was fixed and the test put back.

**What is left.** Six seconds into a split a node stops waiting, or each side could not search. A side that then freezes whole, with its tools and dates, [cannot tell](frozen-side-gives-old-reports.md), and neither can a whole fleet.
