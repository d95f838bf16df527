# Three of the audit's rules fail on a machine that stalls

- **Found by** the developers, in CI on a virtual machine whose host took half of its processor time.

| Rule | What the history shows |
|---|---|
| `answers-in-time` | A Go report was refused after 15.08 s. Its caller did not run from 13.18 s to 15.08 s, and the library gives up at 14 s |
| `answers-in-time` | Python's acquires returned the node's answer after 15.02 and 15.40 s, although the library waits only 14.5 s. Other clients stalled for 0.3 to 0.5 s just then. Python's saves no stalls, so the cause is inferred |
| `rejoins` | Three probes of six were in doubt, after clients had stalled for 1.3 s on end. In another run one was, and the stalls came to 0.8 s. The moment of the doubt is not saved |
| `search-settles` | Five sites' flags ended 3.9 s after the retirements, and one site's lasted past 5 s. Its client had stalled for 0.44 s, and a search had taken 0.8 s. A node that stalls for 0.4 s must flag its site for 3 s. That it did stall is inferred |

- **Cause:** the stalls, as far as the histories show. We found no fault of Kestrel's behind them.
- **Undone:** letting these rules allow for recorded stalls. `rejoins` then made up to five trials, and `search-settles` waited for up to a minute. That passes runs which the rules failed, and could hide a fault in the same seconds. The rules are as they were.
- **Instead,** `.ci/run` runs fewer audits, drills and cases side by side when the host withholds time. On a host that stalls for a second the audit still fails.
