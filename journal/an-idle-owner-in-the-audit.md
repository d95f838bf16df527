# An idle owner in the audit

## The problem

`make audit-feeds` once failed `keeps-serving`: a queued record had "an owner that gets no more writes through". Its history was not kept.

The rule wants a saved write between the tenth second of a round's faults and their end. In two of that seed's rounds the faults end after
16.4 and 16.7 s, and a region is dark. So an owner that makes no write for 6.4 s can break it.

The actor could be that owner. It called `PrepareHandoff` in the loop that writes, though the library says to call it while still writing.
A successor that is cut off is awaited for 4.5 s, and the handoff is then refused after 1.6 to 1.8 s more. A pause comes before and after.

| Second | The owner of `r0-s0/queued-0`, in a run that failed |
|---|---|
| 9.90 | A write is saved |
| 10.00 to 14.50 | `PrepareHandoff` to a controller in the dark region: refused |
| 14.50 to 16.09 | `Handoff` to it: refused, and the lease resumes |
| 16.35 | The faults end. It has made no write since 9.90 |

## The change

The actor writes while it prepares. The rule is as it was, and so are the odds of each call, the faults and the seed. An owner is now silent
only during the handoff itself, which is the library's doing. The violation also shows the last saved write and the calls that followed it.

We passed over excusing an owner that made no write. A call that hangs in the library looks the same, and must fail.

## Runs

All were on the same nodes and library. In the last two, the seed's two rounds with a dark region took turns, and queued records' owners tried a handoff
about 80 times as often as usual, with no time limit of their own.

| Actor | Rounds | `keeps-serving` |
|---|---|---|
| As it was | The seed's 8 | Held, but a chain's record went unwritten for 6.7 s in this way, from second 7 |
| As it was, with many handoffs | 7 | Broken 3 times, with that message. Each owner was in these two calls |
| As it is, with many handoffs | 7 | Held |

## Not shown

That the failure in CI had this cause is an inference: the message, the kind of record and the seed agree.

The rule would also blame an owner that releases a record just after the tenth second, with its last write just before, if nobody in reach waits for it.
No run has shown that, so the rule was not loosened for it.
