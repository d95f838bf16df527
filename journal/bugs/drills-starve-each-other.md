# Drills that ran side by side starved each other

- **Found by** the developers, after CI failed ten drills in one run.
- **Showed:** within three seconds, writes in seven separate clusters went from 90 ms to between 1 and 14 s, and stayed slow for minutes. `overload` had just begun its floods. Two later drills under heavy load missed the 15 s.
  In a run by the developers, three of the first 13 drills to end failed before any fault, on refused or flagged searches.
- **Cause:** the harness asked for more wake-ups than the virtual machine could serve.
  - Its host withheld 4% of the time from 24 busy loops, and 40 to 60% from drills. So what it makes dear is waking an idle processor.
  - Each router sized itself for the whole machine, with a real-time thread for every three or four cores, each waking every millisecond. Eight routers took about as much time as all 116 nodes, and took it first.
  - CI chose how many drills to run by the time withheld in the step before. That step wakes little, and had got 98%.
- **Fix:** a small fleet's router has one thread for each region, as it always had on up to 17 cores. A drill starts only when the time that the machine is being given leaves room for it, and a heavy one counts as seven cores. On 32 cores CI always runs three audits at once, where it ran three to five.
  No drill's limits, timing, workload or seed changed, and none is run again.
- **Cost:** with 57% of the processor time given, the drills took 19 minutes and the audits 11. On a quiet host they had taken 8 and 9. Less crowding by accident also means fewer chances to meet the [known issues of overload](../../docs/known-issues.md#overload).
- **Test:** `go test ./internal/lab/drill -drills.all` on such a host. In that run no drill failed for want of time, and one [for a bug of the library](refused-delete-of-lost-lease.md). No test forces a host to withhold time.

Search drills on 24 cores, for 14 s each. A node's wait is its threads' time in the run queue, in seconds a second. The host's state changed between runs.

| Drills at once | Router's threads | Routers' cores | A node's wait | Runs |
|---|---|---|---|---|
| 8 | 6 | 4.6 and 6.0 | 0.43 and 0.88 | 2 |
| 8 | 3 | 3.1 | 0.44 | 1 |
| 4 | 3 | 0.9 | 0.07 | 1 |
| 2 | 3 | 0.4 | 0.01 | 1 |

**Wrong guess:** a stalled disk. Searches, which need none, slowed at the same moment and as much.
**Failed attempt:** three cores of its own for each drill left a node's wait at 0.44 and 0.51. Four drills on six cores waited six times as long as on 24.

A model-made review found no check weaker. It asked whether one thread for each region softens a flood. In 22 drills, six floods among them, no packet overflowed, and 5% were late. Before, 10% were in 13 drills.

**What is left.** `dark-then-reboot` and `burst-reboot` passed with less crowding, which does not prove that crowding alone made them miss the 15 s.
We cannot tell whether the flood or the host began the collapse in CI. A host that withholds nearly all time can still fail the drills that are running.
