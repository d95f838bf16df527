# Three ways in which health lied

| Case | Cause | Fix |
|---|---|---|
| `platform/health-watch-never-changes` | gRPC's health library stores a state, and only `Check` set it. `Watch` and `List` repeated the last one, so a cut-off node said SERVING for good | The node stores none. Each call evaluates readiness, and a watch does so each second |
| `adoption/full-cluster-says-healthy` | A shortage of memory or disk was a warning that did not count towards the verdict | It degrades status |
| `fleet/closing-jobs-degrade-status` | The records of an ended session counted as orphans from its close until the next entry dealt them. On 0.5.0 it failed 69 of 260 checks, and now 0 of 373 | A record waits only once a deal has passed it over |

**Watchers share one evaluation**, of at most half a second ago, because readiness pings the home's cell. A timer for the whole node would be simpler, but would ping from 3,000 idle sites.

**A full node stays ready.** The report expected `/readyz` to fail too, since the manual said that it needs "room for more". That meant room in the log.
All voters of a cell fill together, so a balancer would drop them all at once, and with them the renewals of sound owners and the deletes that end the shortage. The manual now says which room.

**What counts as waiting.** Counting only sessions with a pool would leave the same flicker for jobs that have one. An age of a second would need a clock in the state machine.
Counting only the pools' orphans would hide most of a large failover, whose records stay with the ended session for several deals. The chosen rule counts those from the first deal on.
The metric `cell_orphans` follows it.

**A buffering proxy** (`platform/buffering-proxy-evicts-python`) held a stream's heartbeats back, and Python took its session for cut off after 7.5 s. Streams now carry `X-Accel-Buffering: no`.
