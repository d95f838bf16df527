# Rolling upgrades

## The problem

Each release wrote its own format from its first second, and refused the previous one's connections. So all nodes had to restart together, with no canary, and only a backup led back.

## What was chosen

The root's map names one format for the whole fleet, and an operator raises it.

| Not chosen | Because |
|---|---|
| Raise it when the last node has been upgraded | The way back would end just when the release first carries all the load |
| Each group agrees among its voters | Voters are replaced by any site, and homes move between cells |
| Each connection agrees on a version | Proxies, carriers and gossip pass messages on to third nodes |
| A number each for log, disk, maps and messages | More combinations, and no operator wants one without the others |
| A log entry that raises a group's format | Every entry names its format already. The state takes the newest that it has applied |

Safety does not rest on the command's survey, which a site can outdate by going back a moment later. An old node stops wherever it meets the format: on its disk, in a greeting, in a map, an entry or a snapshot.
The survey goes through one site in 50, so that no node makes 3,000 handshakes. It has run only on up to 11 sites.

Three traps were found by reading, before any ran:

- Nodes hear of the format at different times, and followers propose too. A log can therefore have formats 6 7 6, and the last must be applied in 7.
- Founders build a group's first state separately. They now always do so in format 6, and the first entry raises it.
- A state that had just been loaded took itself to be in the release's newest format. A checkpoint before the next entry would have closed the way back.

## The proof

`cases/lib/nextformat.py` builds the source with an overlay whose format 7 changes every entry, the saved state, the file of maps, every message and the fences.
Its edits are textual, and one was out of date within ten minutes. It then fails and names the edit.

The drill upgrades site by site, goes back by regions, forwards again, finishes, and restarts once more. It waits only for `/readyz`, which needed no change.
The audit does the like among other faults (`make audit-rollout`), and `user/checked-rolling-upgrade` checks each refusal.

## A wrong guess: that restarts were already harmless

The drill passed at its first run, with three sites in a region and no pause in a restart. But a stopping node names three stand-ins, and only in so small a region is one of them abroad.
With five sites, all are stopping too. It now also names a site in each of the two nearest regions, another for each site.

| Regions of 5, 2 and 2 sites, each down for | Before | After |
|---|---|---|
| 3 s | 4,998 doubts; longest stall 5.4 s | No doubt; 1.3 s |
| 12 s | | No doubt; 1.1 s |
| 12 s, both builds and a third fleet on the same two cores | 500 of 900 leases lost, 746 writes failed | None lost or failed; 2,900 doubts; 4.1 s |

An unplanned move still stays in the region, for the sake of nearer heirs.

## What is left to discipline

Nothing stops a later change from altering a message without a new format. Before each release, run `kestrel drill rolling-upgrade --binary OLD --next NEW`, and the audit with `-next`.
