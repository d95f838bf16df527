# Auditing partial faults and other clients

## The problem

The audit passed on 0.3.0, and outside checks then found failovers that never came, two believers and a deleted cell. None was a
hole in its rules. It drew only whole cuts and crashes, and had only Go actors with one or three addresses and the default TTL.

## Choices

| Question | Chosen | Passed over |
|---|---|---|
| Dropping some packets | nftables in each region's namespace. It is silent, and works inside a region too | The router sees no traffic inside a region. A blackhole route fails the send |
| Delay in one direction | The router's matrix, changed while it runs | netem, which not every kernel has |
| What a partial cut owes | All that a whole cut of those sites would | Claiming nothing, as for flapping. Two of the findings below would have passed |
| A program under `hold` | Every moment in which it or its descendant runs is a belief, under the old rule | A rule of its own about signals |
| A create | An acquire, and a write that expects version 0. An unanswered one takes the first fence under which its value is seen | New rules. The old ones on versions found the double create unchanged |
| New faults | Drawn only by name | A weight among the others, which changes every old seed's schedule |
| The upgrade | One region alone for 18 s, judged as a cut, and then the rest | A wait for health after each region, which a split never reaches |

The first version of `keeps-serving` took any write after the fault. An owner that wrote once and then believed on, with no way
for its writes, passed. It now needs a write after the tenth second as well.

Against 0.3.0's nodes and `hold`, two rounds of the new faults broke `refuses-foreign` and `one-believer`, as they should.

## What it found

| Seed, build | Rule | Cause |
|---|---|---|
| 1, 2 and 21, `ad86d22` | `watch-complete` | A record that lost its owner was announced twice |
| 1, `ad86d22`, on overloaded cores | `failover` | Election attempts had a fixed length, so slow voters never finished one |
| 30, `0edf36b` | `no-eviction`, `failover` | A leader that could be sent no large packet kept leading, and expired the owners whose streams had stopped |
| 8, `3c7c981` | `failover` | A voter beyond one broken link was replaced. Its region's owners were then neither confirmed nor expired |
| 21, `2591501` | `drains-to` | A drain reported success while one of its records was moving between cells |
| 32, `47bd907` | `saved` | The Go client sent a create again after cancelling it, and so brought back a record that its heir had deleted |
| 32, `47bd907` | `keeps-serving` | Under 70% loss a region's voters passed the leadership to each other, and no write was answered for 14 s |

## Wrong guesses

- Two runs were expected to fit on three cores. One takes 2.5, a fifth of it in the router. Two broke the rules about time
  with no fault at all.
- A renumbered site's hosts were first owed to every answer. They report to the old address until the name follows, so they are held up.
- The last read of all records made 500 calls at once, which a node of 256 MB rightly refuses.

## Not solved

On `6117a0a` seed 32 (`make audit-slow-links`) still breaks `keeps-serving`. The leadership now leaves the lossy region, but its
controllers keep their leases for 13 s in which none of their writes is answered.
It passed once after [a blocked write was made to outlast a move](bugs/long-ttl-hardly-hears.md). We did not run the build before that beside it.
