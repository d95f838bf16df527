# Ten controllers a site, with scattered records

## Problem

Every drill had one controller a site, which held only its own site's records. A real site runs many, and handoffs soon scatter their leases over many cells.
Renewals, attachments and standbys all grow with that, and nothing measured it on real processes.

## What the drills now do

- A site's controllers are numbered after all sites' first ones, so a controller's site is a remainder. Faults and the checker go on naming sites, and no history changed its form.
- A scattered record starts at the controller of the same name at another site, so it keeps its pool. Each process draws the same deal from the maker's number, and nothing is exchanged.
  Scattering by real handoffs would have taken minutes before each run.
- The storm of creates is started by a signal, 2 s after the fault. Starting it from each inherited record was simpler, but the library does not tell an inheritance from a handoff.

## The liveness of 0.5.0 under it

    kestrel drill region-dark --regions 5 --sites S --sites-per-cell 20 --controllers 10 --scattered 0.5 --records 3250*S --writes 165*S --calm 5s

Six runs of each size, at `bd784ce0` and `e3695039`, whose liveness is 0.5.0's. The machine had 32 cores and ran nothing else, but its host withheld 7 to 38% as much time as it gave.

| Sites | Passed | Write gap p99, s | Stall p99, s | Nodes' cores in the calm | Relay: % of a core, messages a second | Leader: descriptors |
|---|---|---|---|---|---|---|
| 100 | 6 | 1.85 to 2.02 | 0.9 to 1.1 | 2.8 to 3.6 | 4.4 to 4.8; 370 | 170 |
| 200 | 6 | 2.29 to 2.42 | 0.6 to 1.4 | 5.7 to 6.2 | 8.8 to 9.0; 690 | 260 |
| 400 | **1** | 9.6 in the pass, with 1.5 million doubts | 2.8 | 15 | | |

Roles were measured in three of the six. At 400 sites, four runs lost 2 to 25 healthy leases while they were still being set up, and one collapsed with 1,838 false failovers.
The same machine carries 1,000 sites with one controller each.

- A relay's work doubles with its region. At 200 sites a region it would take about half a core, on machines that give a site a third.
- A site costs 3 to 3.8% of a core, against 2.1% in the reference.
- A leader's descriptors grow with the sites that hold leases in its cell.

So 0.5.0 does not carry the grown fleet, and this command at 400 sites is a test for whatever replaces its liveness.
