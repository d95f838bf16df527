# A host that was cut off alone vanished with no flag

- **Found by** an independent model-run test (`cases/search/lone-cut-host-vanishes`).
- **Showed:** from 15 s into the cut, answers lacked the host and said nothing. So did they after a restart that fewer than half of a site's hosts missed.
- **Cause:** such a host was taken to be dead, and forgotten.
- **Fix:** no host that stops without retiring is forgotten. One that may be cut off flags its site for 5 minutes. It is then *absent*, as is one whose connection showed that it stopped:
  every answer that covers its site says so, without the flag. The roll carries absent hosts across restarts, though not their IDs.
- **Cost:** a machine that dies flags its site for 5 minutes, not 15 s, so ten deaths a day flag 3.5% of a fleet's widest answers. So does a lone HTTP reporter that ends without `last`.
  Each absent host is 8 bytes a second in the roll, and a member's answer has up to nine more covers.
- **Test:** the case, and `TestEveryAnswerOwnsUpToAHostThatIsCutOffAlone`. The audit no longer excuses a host after 15 s.

The case cuts for 22 s, so it passes by the longer flag alone. The Go test covers what follows the flag.

**What cannot be known.** A dead machine and a cut one send the same: nothing. A flag for as long as a cut lasts is a flag for as long as a machine stays dead, and a large fleet always
has one. So a tool that reads only `incomplete` still misses a host that has been cut off alone for over 5 minutes, or for 15 s by a proxy that closed its connection.

Two other rules were weighed, and not built. Flagging only queries that the host's last report matches is unsound, since its values go on changing. Flagging by the share of silent hosts
makes the promise depend on the fleet's size.

The audit's `search-settles` failed with this fix (`audit-identity`), since it expected every silent host to be forgotten within 20 s, and some had stopped while their node was down.
It now first retires the hosts that ended with no acknowledged word. That a stopped host's flag ends after 15 s is left to the Go tests.
The next run still flagged one site. Its history points to a host whose held reports were released together with its last, and took that back. An expired report no longer does
(`TestAnExpiredReportDoesNotTakeBackALaterLastOne`). One without a date cannot be told from a new announcement, so the audit also retires a host whose last word raced an earlier call.
