# Ten times the controllers and records

The aim is 3,000 sites with ten controllers each in five pools, 20 million records and 500,000 writes a second. A site then has 6,667 records and 167 writes.
This page is what one machine can show of that. Each figure is one run, on a crowded machine unless it says otherwise.

## A few sites at that density

    kestrel drill region-dark --regions 5 --sites S --sites-per-cell 5 --controllers 10 --records 33335*S --writes 835*S --value-bytes 200 --max-value-bytes 4096 \
        --scattered 0.5 --churn 10*S --storm 200 --failback --cold-start --warmup 5s --calm 8s

These had 32 cores to themselves. The first build is `c74cdadb`, with relays. The second has permits, the write beat, and all the changes below but the cell's reviews.

| Sites | Write gap p99, s | Storm; failback p99, s | Nodes' cores | Nodes' GB | Verdict |
|---|---|---|---|---|---|
| 50 | 2.49 → 2.20 | 1.3; 7.9 → 1.3; 7.6 | 4.7 → 4.5 | 8.5 → 8.3 | Both passed, with no doubt |
| 100 | 3.22 → 2.62 | 1.6; 8.5 → 1.4; 7.8 | 10.6 → 9.9 | 15.7 → 15.1 | The same |
| 200 | | | | | **None.** The machine was full, and we ended both at 140 s |

At 200 sites the second build then had 6,913 leases in doubt, and some 6,300 more inheritances than the failover and failback explain. The first had neither. We take those for false failovers.

| The most of any node in the second build, at 50 and 100 sites | % of a core | MB | Descriptors | Messages a second |
|---|---|---|---|---|
| Leader | 18.5, 20.6 | 331, 330 | 166, 186 | 1,172, 1,165 |
| Follower | 18.1, 23.3 | 343, 461 | 174, 229 | 940, 1,197 |
| Sponsor | 6.1, 7.5 | 43, 46 | 105, 132 | 252, 428 |
| Search | 7.1, 7.1 | 42, 43 | 104, 135 | 280, 204 |
| Parent | 4.0, 5.4 | 43, 45 | 108, 135 | 116, 201 |

Fifteen sites on three cores, with nothing scattered:

| | Nodes' cores | Nodes' MB | Largest voter, MB | Write gap p99, s |
|---|---|---|---|---|
| 650 records, 33 writes and one controller a site | 0.28 | 883 | 82 | 1.80 |
| Ten times the records and controllers, five times the writes | 0.95 | 2,439 | 295 | 2.68 |

So a site costs 0.06 of a core and 160 MB, and its load 0.02 more. By that line 3,000 need 190 cores and 490 GB, and their load 66 cores.

**Scattering has its own line.** A session that holds leases in a cell costs something there, however few they are. With 24 cells, 5,000 more such attachments took 0.36 of a core, or 70 µs a second each.
With half of 20 million records scattered, a controller would hold leases in 55 cells of 20 sites, or 170 of five. That is 2 to 5 million attachments, and 140 to 350 cores.
The cure is one permit for all of a node's sessions in a cell, and one deadline for all of a session's healthy cells. It is not built.

## What grew with the fleet

| What | Before | Now |
|---|---|---|
| A cell's answer to a survey | A line for each session. By arithmetic 260 kB for a scattered cell, and 57 MB a second at a surveyor | Sums by region, and lines for those that inherited or drain: under 200 B for a pool of 1,000 holders |
| The controllers that are owed a failback | All, to every region | Only to their own region |
| A member's report | Every cell in which it holds leases | None of them |
| Sessions in a cell | 12,288, where a scattered cell needs about 8,600 of one identity's 8,192 | One for each record, up to 98,304 |
| Lost cells at which a site's ten controllers stand by | Up to ten, each with its connections and touches | One, where cells are equal. Heirs are as even as before |
| A change of a cell's voters, at **every** node of 3,000 | The region's map, 32 kB, and a new topology: 1.8 ms and 1.1 MB of garbage | A patch of 132 B: 0.07 ms and 42 kB |
| A grant | Made each replica copy all the cell's sessions | Copies one |
| A step of a replica near a failover; a tick | Described every session | Only those with a sponsor's notice or a late touch. Reviews fell from 0.23 to 0.12 s in a profile of 240 sessions a cell |
| Status's list of a cell's lots | One for each owner's site | One for each region |
| A health check, which each session of a late node sends | Pinged a cell | Those that overlap share one |
| A crowded node's sessions, when they move | All to the first neighbour | In turn to three, 32 at a time |

The maps were on nobody's list of suspects. A dark region and its return changed them 78 times in the stewards' test fleet of 3,000 sites. By arithmetic that was 7 GB over the fleet, ten times the failover's own bytes.
A patch compares lists by place, and carries the checksum of the result. A site that it does not fit, or that is 16 changes behind, gets the whole map. Sending the committed `Change` would have been less code, but a node that has read a map from its quorum has none to pass on.

The cell's reviews changed no behaviour: 40 seeds of the simulator gave the same traces before and after.

A fixed higher limit of sessions would have let one tenant with no records take 40 MB of a small node. The limit never falls, or a tenant could fill the places and then delete its records.

## One way to plan standbys

Fleets of over 640 sites ignored the cells that had no voter in the region, until those had orphans. No case ran that code. Now every region plans for every cell.
Doing only that would have made six regions rush to each cell whose successor went dark. So a region with no voter leaves a cell to those that have one, if they had heirs enough within the last 6 s.

We expected to need a surveyor for each pool. But a plan for 6,000 members and 600 cells takes 38 ms, once a second, and five surveyors would ask each cell five times. One stays.

## Suspects that we left

- **A leader's connections.** They close after two idle minutes, and a session leaves an unused cell after one. So they follow the sites that use a cell now, at about 45 kB each.
- **A voter's frames** are its log since the checkpoint before last, which spares a voter that was briefly away a snapshot. The table above shows 3.6 times the memory for ten times the data.
- **A node with no replica.** In a region of 110 sites the largest had 45 MB, of which 29 are the program's shared pages. Alone with the maps of 3,000 sites, three had 41 to 46 MB. We could not reproduce the 71 MB of the real fleet. The fleet drill now reports each role, and its `--profile` takes heaps.
- **An orderly stop with 1,000 sessions** lost no lease and caused no doubt, even before the sessions were spread. `cases/clients/orderly-stop-of-crowded-node` keeps it so.

## At 30,000 sites

The seeded simulator checks every step of two cells, and does not scale. `go run ./experiments/fleetsize -sites N` runs the real holders, sponsors and registers on a virtual clock, with no Raft. The other rows are
`BenchmarkSurveyor`, `BenchmarkRepair`, `BenchmarkStatus` and `BenchmarkNewVoters`. All but the last have five regions, so regions grow tenfold too. All but the last two have cells of five sites.

| | 300 | 3,000 | 30,000 |
|---|---|---|---|
| Liveness: messages a second for a site | 32 | 32 | 32 |
| At the busiest; with a region dark | 632; 639 | 632; 1,072 | 832; 2,098 |
| Attachments due to end 2 s after a fifth of the sites went dark | A fifth | A fifth | A fifth |
| Placing a new cluster | 6 ms | 0.5 s | **44 s** |
| All stewards' planning in the 20 s after a region's loss | 0.08 s | 1.8 s | **Not run.** A longer scene at 10,000 did not end in our 200 s |
| A surveyor's plan, each second | 3 ms | 38 ms | 185 ms at 10,000 |
| Status; with a certificate for each site | 13; 14 ms | 91; 497 ms | Not run |
| The maps, which each node keeps and saves whole | 33 kB | 348 kB | 3.7 MB |
| Applying a patch | 0.02 ms | 0.07 ms | 0.4 ms |

**Repair breaks first.** To fill one seat the planner sorts all of a region's sites, so a pass costs the square of the region. By that line one would take many seconds at 6,000 sites a region, where it is due twice a second.
A ranking that is kept up to date [has since cured it](ranking-candidates.md). The surveyor is next, with half a core, some 3,500 questions a second and a connection for each cell. Then comes status, which compares each certificate with all others.
Regions of the present size, and more of them, would avoid the first but not the surveyor's questions.

## A hundred controllers a site

    kestrel drill region-dark --sites 5 --records 100000 --writes 2500 --controllers 100 --scattered 0.5 --value-bytes 200 --max-value-bytes 4096

**On three cores this collapsed in three runs of three, and stayed so.** In one the calm and the failover were sound, and the region's return began it. Writes fell to none, and a fifth of the leases were lost in 150 s.
Over half of the nodes' time then went to gRPC calls, and a tenth to replicas. Every client had dialled every node of its region, as a guest or to move.
The load outranks the nodes on those cores, so whatever a late session does makes its node later.
With ten controllers a site, the scene of `cases/overload/squeeze` did recover: it saved 25% of the writes in the squeeze and all after it, and evicted nobody.

By reading, a session can cause its own eviction here. After 5 s without an answer it ends its stream of renewals, which a slow node would still have read, and is renewed nowhere until it has been opened again.
We tried three changes together: it stays unless a neighbour is prompt, has at most three lone renewals under way, and looks for a node less often as a move drags on.
The one run collapsed too, but shared its cores with much other work, so it shows nothing. [A second attempt](asking-once.md) counted the calls first, and also made attachments cheaper.
