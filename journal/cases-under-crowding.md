# The cases under crowding

## The problem

CI was refused for one case that had always passed. It gives two cases four cores, so we ran nine to twelve on four, often beside builds. The cores were then 85 to 99% busy.
That covered each case of `failover` that must pass, and 66 of CI's others. A failure was traced before anything was run again.

## What it found

Four of the six causes came with [pressed](one-order-of-work.md) nodes, which an idle machine does not have.

| Case of `failover/` | Failed | Cause | Afterwards |
|---|---|---|---|
| `small-packets-keep-leases` | 9 of 34, up to 23.4 s | [Lucky answers on a narrow way bought permits](bugs/small-packets-keep-leases.md) | 0 of 24 |
| `large-write-evicts-site` | 3 of 7 | [A first write overtook the first whole permit](bugs/large-write-evicts-site.md) | 0 of 7 |
| `bench-outlasts-outage` | 3 of 15 | [A rescue dismissed the returning voter](bugs/bench-outlasts-outage.md) | 0 of 9 |
| `echo-excuses-stalled-owner` | 3 of 9, over 29 s | [The connection timed out within a grace](bugs/echo-excuses-stalled-owner.md) | 0 of 7 |
| `cut-waiters-fail-one-by-one` | 6 of 9, up to 20 s | [A grace put off each heir's probe](bugs/cut-waiters-fail-one-by-one.md) | 1 of 9, at 17.5 s |
| `cut-sites-fail-one-by-one` and two more | 3 of 6 | [With fewer renewals, no link seemed narrow](bugs/cut-waiters-fail-one-by-one.md) | 0 of 6 |

The crowd varied from run to run, so these counts prove little by themselves. Each fix has a test on a fake clock that failed before, but for the rescue's, which only pins its timing.

## What still fails on full cores

| Case | Result | Why |
|---|---|---|
| `failover/starved-fleet-keeps-cut-owner` | Over 40 s in one run of two | It fits [the wait of a swamped cell](bugs/swamped-cell-keeps-dead-owner.md) |
| `failover/starved-leader-stops-cell` | 2.4 s, and once 15.0 | The leader did not give way. By reading, it does not to voters on full machines |
| `failover/narrow-leader-stops-cell` | Failed 2 of 4, by a write of 2.5 s where 2 are allowed | The leader gave way three to five times before anyone took over. [That has since been fixed](bugs/leader-calls-off-its-succession.md) |
| `moves/known-owner-dies-in-long-move` | 15.3 s once, and 10.2 s twice with two cases on the cores | The expiry came 0.1 s after what seems to be the home's arrival, so its 64 MB were slow to move |
| `platform/python-identity-starves-renewals` | Failed its one run | It needs processor time for 16 threads |

Five more cases failed or had no verdict while `wide/checked-history-wide` and builds shared their cores, and datagrams took 7 s. Those runs are not counted above.

## The thinnest margins

| Case of `failover/` | Seconds, of 15 | Why |
|---|---|---|
| `one-slow-disk-delays-failover` | 14.0 to 14.8 in 8 runs | A TTL of 10 s and two syncs of 2.5 s. The margin is their phase, which is set by how soon `strace` attaches |
| `leaders-death-excuses-cut-owner` | 13.8 and 14.4 | 3.6 s to find a stall, and a TTL of 10 s. A slow firewall command moves the leader's death towards that expiry |
| `cut-waiters-fail-one-by-one` | 13.5 to 14.3, when it passed | The owner's TTL and any patience, and two rounds of heirs |
| `long-ttl-hardly-hears`, `moves-keep-cut-owner` | Up to 14.0 and 13.8 | |

## By reading

A cell in a burst waits until 13 s after a session's last touch. If only the answers on that node's connection are lost, one more touch arrives up to 3 s after the last write, so the owner can be kept for 16 s.
The cell cannot tell that from a touch that waits behind the burst, and a wait that kept the 15 s would add only 1 s.
