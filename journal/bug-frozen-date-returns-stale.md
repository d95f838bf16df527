# A region that froze with its date returned old reports

- **Found by** an independent model-run test (`cases/search/frozen-date-returns-stale`).
- **Showed:** reports over 14 s old, unflagged, for up to a second after the thaw.
- **Cause:** until a message came from outside, nothing on the machine had moved.
- **Fix:** in part. The question is itself a message from outside, so it now carries its caller's date. A lead over the node's date is a freeze or a wrong clock. Up to 1 s, it is added
  to the answer's ages. A longer one holds the query for 5 s, by when every report from before the freeze has expired. The node remembers each lead, since one that is 5 s old hides no freeze.
  No other node is needed, so this works in a region that is cut off.
- **Cost:** a caller whose date is over 1 s ahead waits 5 s for its first answers at each node, and fails if it allows less. Python 0.5.0 needs nodes of 0.5.0.
- **Test:** the case, and `TestACallersLeadCountsAsAFreezeUntilItHasOutlastedEveryReport`.

**What is left.** A caller that sends no date, or froze too, is no witness: `cases/search/frozen-date-fools-dateless-caller` saw old reports for 0.23 s. One whose date is behind hides that
much of a freeze, and one identity's lead can hide up to 1 s from its other callers. The simulator's freeze test still excuses the frozen sites' own askers for 3 ms.

**What cannot be known.** If the caller and the region froze together and are cut off, every process reads what it would in a region that is only cut off. The answer is then wrong in one or
empty in both. With the network whole, a round trip to another region after each question would do. That was not built: it makes each local search take 80 ms or more, adds four messages to
its two, and does nothing for a fleet of one region or one that froze whole.
