# Where a site's hosts are listed

Promise 4 needs a roster: a silent host must flag its site, through restarts, lost disks and retirements.

## The problem

Release 0.5.0 kept a *roll* on each site's disk, with copies in the memory of three members. They merged as an observed-remove set with version vectors. About twenty bugs each added a mechanism:
recall, reminders, strikes, farewells, bequests, handed rolls, marks for a full disk, haste for a slow one. That was a second replication protocol, of 1,495 lines, and a weaker one than the cells beside it. What it left:

- Hosts were forgotten, with no flag, if their region was retired, or if the members restarted before their dead site was.
- Hosts that had retired at a stand-in were awaited again once their site was retired.
- Hosts that retired in another shard flagged their site unless the reporter named it.

## The design

Each site's list is part of its home in the cell, beside the records. `internal/core/search/gossip/inventory.go` and `internal/core/search/gossip/takeover.go` state the rules.
The invariant: **a host whose last word was no retirement is on some list, or in the outbox on some node's disk.**

| Rule | Without it |
|---|---|
| A site's own write names the list's revision | A removal that timed out could land after a later enrolment |
| Each arrival is written, even of a listed host | A strike of its earlier stay would remove it. The simulator shows that at seed 18 |
| A strike names a revision that was seen before a later report, or a later call of the same reporter | The same, at seed 2 |
| A strike stays in the list, and a host that is merely missing is enrolled again | A restore from an old backup would end the wait for hosts. And a call that was held up would bring a retired host back |
| A retired site's list stays where it is, and an heir only counts it | See below |
| What has yet to commit waits on the node's disk | `search/old-roll-hides-cut-hosts` and `search/power-cut-forgets-new-host` |

## Options

| Option | Verdict |
|---|---|
| Records under a lease for each site, as the model-made review proposed | Rejected on paper. That is 3,000 sessions and 15,000 renewals a second in the calm, and every list, watch and count would need a filter. A revision fences as well |
| A node that saves nothing, as it also proposed | Rejected. A host that joins a cut-off site would be forgotten at the next restart, which four cases forbid |
| One home site for each host, with stand-ins that await nobody | Rejected. Reporters over HTTP and of 0.4.0 name no home, and a host that is cut off at its stand-in would flag the wrong place |
| One entry for each host, in a home chosen by its hash | Rejected on paper. Moves would need no search. But a starting node would read every cell, and one cell's loss would flag every site that restarts |
| `retire-site` refuses until the hosts have gone | Rejected. It breaks the released command for a dead site |
| An heir copies a retired site's list into its own | Rejected on paper. A strike of the original that comes just after the copy is lost, which is the old bug again |
| Each new host is looked for in every cell | Rejected. A new fleet of 3,000 sites and 15 cells would make 45,000 calls, most on new connections. Only a host that may have come from elsewhere is, and else the site that misses it looks |
| A last report counts as proof that the host is here | A wrong first guess. A reporter also says that to a stand-in that it has *left*, which would then strike it from its own site |

## Cost

In the simulator, with the cells' real state machine, at 3,000 sites and 150,000 hosts that start within a second:

| Calls to cells, for each site | |
|---|---|
| A new fleet | 2.5 |
| A restart of every node | 2.1 |
| The calm | 0 |

    go test ./internal/lab/searchsim -run ColdStart -v -sites 600

A site writes at most once a second, at its batch's random phase. A late report counts as an arrival, so in a first version an overloaded fleet would have written that often at every site. Such returns now wait 10 s for each other. A new reporter must not wait, or its farewell would not match the listing; a test showed that.
One that misses a host reads its list and asks each cell, at intervals that double from 4 s to 5 min. That was not measured under churn.

On real processes, 12 sites of 50 hosts sent as many requests to cells in 40 s of calm as under 0.5.0, and none for the inventory. Batches no longer carry 8 bytes for each host.
With reports of one attribute, that took an ordinary site from 47.5 to 30.9 kB of gossip in that time, and the busiest from 1,160 to 744 kB. One run each.

The code is no shorter: 1,466 lines for the same jobs, and 108 to convert rolls. The review guessed 400, with no outbox and no moves between sites. What has gone is the merging of copies: one log orders all changes of a list.

## What got worse

- A restarted node is flagged until its cell has a majority. Before, one member was enough.
- If the disk is full, the cell has no majority and the node restarts, hosts that arrived meanwhile become one nameless host, until `--forget-silent`. Before, 32 kept their names.
- A host that was listed only in the outbox was lost with that disk. That was a wrong answer, and is [fixed](bugs/new-disk-forgets-unlisted-hosts.md).
- A reporter that numbers no calls must stay about 4 s at a stand-in before it retires there, as the manual always said. In the simulator 0.5.0 needed only one report, [and forgot hosts for it](search-limits.md).
- `--forget-silent` at an heir took up to 7 s, not 5: the heir took its own strikes for a move, and waited for other sites' batches. It now drops those hosts at once.

## After a restore

A backup lacks the hosts that were listed after it, so every site of a restored cluster awaits a nameless one. Ending that took a command at each of up to 3,000 sites.

| Option | Verdict |
|---|---|
| The restore ends it | Wrong: no agent has reported yet, so answers would lack every new host and have no flag |
| A mark in the root's map, which each node obeys once | A node that was down would obey it days later, and forget hosts that were cut off by then |
| **`report --forget-silent --all-sites` calls each site** | Chosen. The word counts only when it is given, and the sites that missed it are named. The operator's machine must reach them all, as before |

`restore/restored-fleet-flags-searches` runs the whole procedure.

## Checks

`TestRoamingHostsAreNeverForgottenAndEndOnOneList` moves, silences and retires hosts at random, while nodes crash, cells lose their majorities, and calls to them are lost or land after their timeouts.
It checks the invariant every 100 ms. It passes 400 seeds. `TestRoamingShowsPlantedBugs` takes two rules out.

- The first restore test failed: the node did not read its list again, since the code took a home's first epoch, zero, for an unknown one.
- `search/stale-node-omits-new-region` got no verdict once a new cell waited for all its founders: the new sites could not read their lists, and stayed flagged. A home that its region has yet to place now reads as empty.
- A leap of the fleet's time counted as time that a dial had taken, so a restarted node gave a dead member 3 s and its first query failed. The rolls' traffic had hidden that in one test.

[One case](search-limits.md) is beyond any design: hosts that only a cut-off site has ever heard, when that site is retired.
