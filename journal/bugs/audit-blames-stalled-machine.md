# Three of the audit's rules blamed Kestrel for a machine that did not run

- **Found by** the developers, on a virtual machine whose host took half of its processor time.

| Rule | What the history shows | The check now |
|---|---|---|
| `answers-in-time` | A Go report was refused after 15.08 s. Its caller did not run from 13.18 s to 15.08 s, and the library gives up at 14 s | The caller's own stalls after 14 s do not count |
| `answers-in-time` | Python's acquires returned the node's answer after 15.02 and 15.40 s, although the library waits only 14.5 s. Other clients stalled for 0.3 to 0.5 s just then. Python's saved no stalls, so the cause is inferred | The same. Python's controller saves its stalls |
| `rejoins` | Three probes of six were in doubt, after clients had stalled for 1.3 s on end. In another run one was, and the stalls came to 0.8 s. The moment of the doubt was not saved | A trial is made again, up to five in all, only if stalls cover half of the 1.4 s before its doubt. One must still succeed |
| `search-settles` | Five sites' flags ended 3.9 s after the retirements, and one site's lasted past 5 s. Its client had stalled for 0.44 s, and a search had taken 0.8 s. A node that stalls for 0.4 s must flag its site for 3 s. That it did stall is inferred | A flag that names no host may last 5 s beyond a stall of 0.4 s. One that names a host has no more time, and an answer with no flag is still owed |

- **Cost:** where no client stalls, each rule is as it was. Where they do, these rules now pass some runs that they failed, and so could miss a fault of Kestrel's that falls in the same seconds.
  A stall is now measured apart from the library, so that a wait for its locks passes for none.
- **Test:** `TestACallerThatDoesNotRunCannotBeAnswered`, three planted errors of `answers-in-time`, and `TestStallsThatOverlapCountOnce`. The other two rules have no planted error.

The libraries' deadlines are unchanged. Python's and Java's leave 0.5 s under the promised 15 s, and Go's 1 s.
