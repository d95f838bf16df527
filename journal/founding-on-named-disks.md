# Founding is one act, on named disks

## The problem

A site's files carried a lasting right to found, and a founder took silence and empty disks as proof that no cluster existed. Each mistake had added a kind of witness:
co-founders, [other groups' founders and the parent](bugs/formatted-voters-refound-cell.md), [later sites](bugs/formatted-first-site-founds-again.md), [later sites in other regions](bugs/blank-witnesses-found-again.md).
Still, founders with an old topology file founded again, and sites that were all formatted again granted blank records from fence 1.
And a new cell was used [while one founder had never had it](bugs/absent-founder-counts-as-lost.md).

## Options

| Option | Verdict |
|---|---|
| A command `admin found` that collects the disks' IDs, and saves them in `fleet/` | Sound, but every script of `init`, `format` and `node` would hang. A copy of `fleet/` founds again just as a copy of a site's folder does |
| One site collects all the founders' IDs, and nothing starts before | Hardest to repeat by mistake, but one late site of hundreds stops every cell (`late-site-stops-other-cells`) |
| Each group's founders agree among themselves | Five reformatted voters would found their cell again inside a running cluster |
| **The root's founders agree, and the root names the other groups' disks** | Chosen |

## The design

1. `format` marks an empty folder, and the node draws an ID there at its first start. So copies of a formatted image get different IDs.
2. Each founder of the root asks all the others for theirs. The digest is the incarnation. A disk takes one incarnation in its life, so saving it is the signature, and there is no second round.
3. The root's leader asks each other group's founders, and commits their IDs once, as the group's *charter*. A disk founds only what names it, so a stale map is as good as a fresh one.
4. A disk that may still found a group starts no empty replica of it, and the first election needs every founder. So nothing is saved before all have state.
5. A later group may elect without one founder, and is repaired as any other, but its parent clears `Creating` only when all its desired voters can vote. We had expected to need a way to abandon
   region quorums. Repair under `Creating` needs none. With a dead founder, a home could move in after 28 s. A new region whose founders included a site without UDP served after 61 s (one run), probably since its quorum and then its cell each waited for a repair.

Nodes compare incarnations only as they greet, so two that met before either had one could bridge two clusters. A node now cuts such connections as it gets its own.

## What stops a second founding

Only new disks at *all* the root's first voters can make one. Against that, `format` founds nothing if the site's folder has the record of an earlier `format`, or its topology has gained sites, or its files are from an earlier release.
It then exits 0, since scripts that format every new disk worked before, and the node joins.

We first planned a ticket that `format` consumes. But the manual has operators unpack a site's folder again for each update, which would bring the ticket back, and a copy of only the known files would lose it.
A record that `format` adds has neither fault. A read-only folder can keep no record, and so needs `--new-cluster`.

We also weighed letting a second `format` found a cluster that is closed until its restore. A rebuilt first region would then have split off instead of rejoining.

**What remains possible:** all the root's first voters have new disks and reach no other node, and each has `--new-cluster`, a copy of its folder from before `format` and before any site was added,
or an image from before its first start. Their disks and messages then equal those of a first founding, so no protocol can refuse. The second cluster has another incarnation, and never mixes with the first (`second-founding-mixes-with-first`).
A founder of the root that gets a new disk after some others have agreed, and before the root starts, stops the founding. Nothing has served then, and all must be formatted anew.
We took that for a moment. An independent model-run test made it last, with a firewall between two founders, and met it in 3 of 8 random losses of a disk in the first 2.5 s (`fleet/reinstalled-founder-wedges-founding`).
At first only the log of a founder said what to do, after 10 s, and nothing did if the new disk had been formatted without `--new-cluster`, which is what a reinstall does.
Now status at any site asks the founders for their disks, and names the obstacle and the step (`fleet/stuck-founding-names-way-on`, which also takes the step).

To start by itself, a disk would have to give up its incarnation. That is safe only if the root has never had a leader, and the replaced disk may have been that leader:
the others would have to promise, on disk and all together, to follow none. We did not build a second agreement for the first seconds of a cluster that holds nothing.
[That was wrong](bugs/reinstalled-founder-stops-founding.md): since 0.7.0 the founding goes on under the same incarnation.

## The model

`models/founding.pml` holds in 7.2 million states with three lost disks, and rejects seven broken variants. With four lost disks the search was stopped after two minutes.

It found a fault in our first design, in which a founder gave up once its own digest differed from the incarnation. One that had heard a replaced disk's newer ID gave up although it was named,
and answered the first election without state. Now only the root's map ends the wait. That is variant 7. For the same reason the IDs must all come from one round of questions.

## Cost

Seconds from `kestrel dev` to `cluster.json`, five runs each on four shared cores:

| Sites | 0.5.0 | With charters |
|---|---|---|
| 1 | 0.7 to 0.8 | 1.5 to 1.6 |
| 6 | 1.2 to 2.9 | 2.2 to 2.7 |
| 30 | 3.1 to 3.8 | 2.7 to 2.9 |
| 120, two runs | 4.2 and 4.9 | 4.3 and 4.5 |

No cell starts before the root now. The root's map grows by about 50 bytes for each first group.

## Tests that changed

The changes are model-made, and want a second reader.

| Test | Change | Why it is as strict |
|---|---|---|
| `history/absent-founder-counts-as-lost` | Moves the home as soon as the cluster lets it, and no longer needs the absent site to be a voter then | A cell that is used at once still has that voter, and with the fix taken out the case fails |
| `restore/reformat-skips-ledger-check` | Formats with `--new-cluster` | Otherwise nothing is founded. The verdict is the same |
| The outside case `restore-repeats-fences` | **Cannot run:** it formats every site again, and waits for a healthy cluster | That cluster was the bug. `restore/refounded-cluster-repeats-generation` is the same scene with `--new-cluster` |
| `TestAFounderOfAGrownFleetNeedsWitnessesOutsideItsRegion` | Deleted with the witnesses | `TestASiteFoundsOnceForEachCluster`, `fleet/formatted-founders-with-old-files-found-again` |

`restore/formatted-voters-refound-cell` now ends at the record. `TestACellIsFoundedOnlyOnTheDisksOfItsCharter` passes over that, and so reaches the charter.
