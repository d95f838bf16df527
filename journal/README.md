# The journal

Each page is one design decision: the problem, the options with their numbers, and the wrong guesses. A page describes the code of its time, and [the manual](../README.md#manual) describes today's.
Start with [permits](permits.md), [one failover](burst-timeline.md) and [old disks](coming-back.md). [bugs/](bugs) has a page for each bug, under the name of its [case](../cases/README.md) if it has one.
The developers, testers and reviewers whom these pages mention are all language models.

## Deciding that an owner is gone

- [Permits and sponsors](permits.md): today's design, and its comparison with the relays.
- [A sponsor tells two voters](telling-two-voters.md): fewer keys, and no limit of cells.
- [A sponsor allows all what several have survived](patience-of-the-crowd.md): how a full machine stopped evicting healthy owners.
- [Time for work on a lossy way](lossy-ways.md): ending an owner that heavy loss lets renew but not write.
- [Where the 15 s go](budget-of-a-failover.md): the budget of a failover, and what had overdrawn it.
- [An owner that can get no write through is unreachable](proof-of-liveness.md): why heartbeats alone are not life.
- [A crash is proved by a name that the kernel frees](proof-of-a-crash.md): failing over without waiting for the TTL.
- [The default TTL](ttl.md): why it is 1.7 s.
- [A TTL that means what it says](short-ttl.md): elections that shrink with the fleet's setting.
- [Expiring a session without two believers](expiry.md): why an election restarts no timer.
- [Provisional grants](provisional-grants.md): one rule for cancels, declines and grants that nobody heard of, and how heirs could use it.
- [Who may speak for a session, and what a cancel undoes](who-may-end-a-lease.md): slow readers, late acquires and cancels.
- [Deleting the relays](deleting-the-relays.md): what went with the old design, and what that broke.
- [Faults of permits that are still open](open-faults-of-permits.md): late failovers that remain.

## The relays, which permits replaced

- [Renewal traffic that follows sites, not cells](renewal-traffic.md): digests in place of a renewal for each cell.
- [Renewals on a beat, through one relay](renewal-beat.md): fewer packets for renewals.
- [One relay at a time](one-relay.md): sending no more when answers are late.
- [Renewing through a neighbour](neighbour-renewals.md): outliving a starved node.
- [Patience: learning from false alarms](patience.md): waiting longer after silences that ended by themselves.

## The speed of a failover

- [The baseline](baseline.md): the build that later ones are measured against.
- [One failover, millisecond by millisecond](burst-timeline.md): what a first write waits for.
- [Two timers: deal the records while the old belief runs out](two-timers.md): sending values before the TTL has ended.
- [The work after the expiry](failover-burst.md): dealing, pushing and saving many records at once.
- [Heirs send their first writes to every survivor](first-writes-to-all.md): taking the burst off the leader's link.
- [Sharing the burst between a leader and its neighbour](sharing-the-burst.md): two voters send the values.
- [Spreading the burst](spreading-the-burst.md): an earlier try at sharing that work.
- [Scattering a lost region's burst](scattering.md): several successors for one region.
- [Making the chosen successor win](successor-election.md): who stands for leader, and when.
- [What a record costs a voter in the burst](applying-a-burst.md): processor time for each record.
- [The burst on cold links](cold-links.md): TCP's slow start in a failover.
- [The burst on narrow links](narrow-links.md): bytes as the bottleneck.
- [Making 1% loss cheap](cheap-loss.md): copies with parity, and spare connections.
- [Why heirs hold no copies](warm-copies.md): the case against sending values in advance.
- [Who stands by with which cell](standby-planning.md): dividing capacity among cells.
- [Moving room to the cell that needs it](calling-for-room.md): a gap that does not grow with the cells.
- [Dealing a burst as fast as heirs take it up](paced-dealing.md): slow heirs, wanted records, and heirs at the voters' sites.
- [A burst in a slow cell](a-burst-in-a-slow-cell.md): what waits in front of touches and owners' writes, and what wanted records cost.
- [Near heirs](near-heirs.md): keeping a record at its owner's site or in its region.
- [The slowest requests of a failover](slowest-requests.md): stalls of records that do not move.
- [The last tenths of a second](last-tenths.md): where a site's failover goes beyond its floor, and the limits of the rest.
- [The pause in a handoff](handoff.md): planned moves to far controllers.

## Overload

- [Credit, not guesses](credit.md): one window for each stream of writes.
- [Windows that fit the voters](windows.md): credit for a dense cell's burst, a far voter that keeps up, and quicker copies and failback.
- [A dense burst on small nodes](a-dense-burst-on-small-nodes.md): values in key order, prefetching, and a path that has grown.
- [Staying up when the machine is full](overload.md): the first collapse, and its remedies.
- [Breaking the loops that kept a full fleet collapsed](breaking-the-loops.md): lateness must start no work.
- [Why busy heirs collapse](the-collapse.md): the loops behind the grown fleet's failure.
- [One decision for a node](one-decision-for-a-node.md): the cure, in which a node asks its neighbours.
- [One order of work](one-order-of-work.md): why healthy owners were evicted, the pace of chores, and refusals past capacity.
- [A starved node on a full machine](swamped.md): what a node does with no time to spare.
- [Asking a late node once](asking-once.md): clients that no longer multiply their calls.
- [Shedding at the client](shedding-at-the-client.md): reads under a squeeze, and 320 nodes on eight cores.
- [Lateness multiplied standbys](standbys-under-lateness.md): a loop in the planning of standbys.
- [A full link stayed full](full-links.md): collapse by congestion.
- [One bad site, in each role](slow-sites.md): keeping its trouble from the others.
- [A modest controller beside a greedy one](standing-queues.md): fairness among writers.
- [Lists ask by cell](lists-by-cell.md): pages across many homes.
- [Reads and watches that cost others little](fair-reads.md): fairness among readers.
- [Impatient writers on a slow link](impatient-writers.md): writes that run out of time in a row.
- [Living within a machine](living-within-a-machine.md): budgets for memory and disk.

## Cost

- [What a write costs](cpu-per-write.md): the first profiles.
- [What the fixes of 0.7.0 cost](cost-of-0.7.0.md): three workloads in turn with 0.6.0.
- [0.8.0 beside 0.7.0](cost-of-0.8.0.md): each workload in turn, what got worse, and where a dense failover's time goes.
- [What the calm costs, and what starves](calm-cost.md): mostly what did not help.
- [Writes on the leader's beat](write-beat.md): fewer wake-ups on a busy machine.
- [The calm's packets and wake-ups](packets-of-the-calm.md): a count by kind, and an earlier beat for dense cells.
- [Lone messages, late reports and a quiet voter's memory](lone-messages.md): two rounds in a beat, and why renewals grow.
- [Trying to halve the calm](halving-the-calm.md): where the rest goes, and huge pages.
- [Fewer packets for a calm write](batching-windows.md): how long to gather writes.
- [What a node with no replica costs](small-nodes.md): memory and processor time at most sites.
- [How many threads a node runs](threads.md): one while idle, more in a burst.
- [A log of our own](raft-log.md): why the log left Pebble.
- [Checkpoints: the cost of a write, and the length of a step](checkpoints.md): saving state without stalling it.
- [A record in 180 bytes](compact-records.md): slabs and shared traits, and what a failover costs for each record.
- [Writes to a dense cell](dense-writes.md): cache misses, checkpoints, and Valkey beside it.
- [Why a large home moved and was read slowly](large-home-garbage.md): the cost of 650,000 records in one home.
- [What timing every operation found](operation-gaps.md): slow paths in each interface.

## Scale

- [How many sites a cell stores](cell-size.md): small cells against large.
- [Cells of five sites](cells-of-five.md): the default, upgraded fleets, waiting for rest, and what an aged fleet costs.
- [Founding large cells, and splitting them by load, lost](cells-by-load.md): what five costs a thin fleet, and the last runs of the slice.
- [CI on a host that withholds time](ci-on-a-busy-host.md): what failed there, and when the cases that need whole cores run.
- [Where splitting ends](where-splitting-ends.md): a floor that keeps rounds full.
- [Where the time goes](where-the-time-goes.md): 0.7.0 on 500 machines, beside its limit.
- [Can every site have its own cell?](a-cell-for-each-site.md): what a cell costs.
- [Can the values leave the voters?](values-off-the-voters.md): it works, and gains no more than small cells.
- [Scaling out](scaling-out.md): the first runs across machines.
- [Permits and the new cells on separate machines](fleets-with-permits.md): the runs of 0.6.0 across machines.
- [Ten controllers a site, with scattered records](many-controllers.md): a more realistic load.
- [Ten times the controllers and records](grown-fleet.md): what grows with them.
- [The slowest survivor sets the pace](the-slowest-survivor.md): why the grown fleet failed over slowly.
- [The slice, after the cure](slices-after-the-cure.md): where the time goes on 67 machines.
- [The new layout on real machines](new-layout-on-real-machines.md): the grown fleet takes 22 s, and what stands in the way.
- [A quarter and a half of the grown fleet](a-quarter-of-the-fleet.md): what grows with the fleet, and the bottleneck followed on real machines.
- [Keeping pages for a burst](pages-for-a-burst.md): memory for fewer page faults on full machines.

## Voters and homes

- [Placing voters](placement.md): five voters over three regions.
- [Where a cell's five voters go](voter-spread.md): the spreads, and a sixth voter.
- [Quick repair](quick-repair.md): all rescues at once, and copies that yield, resume and come from near by.
- [Six voters, of which one may be benched](six-voters.md): six full copies, and a burst that leaves its slowest survivor behind.
- [A witness as the sixth voter](witness.md): the default, with the bytes of five.
- [Placing voters by what machines have](placing-by-capacity.md): one sum, slow machines, and the forecast of a region's loss.
- [Fewer moves, and more even regions](fewer-moves.md): why the grown fleet never came to rest, and far voters' detours.
- [Choosing voters in a large region](ranking-candidates.md): a planner that is not quadratic.
- [Repairing groups, and spreading the maps](repair.md): replacing lost voters.
- [News of voters](news-of-voters.md): why a fleet that keeps moving voters no longer tells every node at once.
- [Changing voters without losing the majority](changing-voters.md): splits in the middle of a change.
- [A cluster's number of voters never changes](fixed-quorum-size.md): why only a restore resizes.
- [Moving a home](moving-a-home.md): who finishes or undoes a move.
- [Sending a home's values ahead](staged-moves.md): a freeze that does not depend on the bytes.
- [Finding a leader that gives no reset](request-routing.md): routing round silent voters.

## Old disks, restores and recoveries

- [Coming back with a disk that may be old](coming-back.md): marks and recovery elections.
- [Marks that outlive a power cut](durable-marks.md): restarting without an operator.
- [A reboot while a region is dark](second-failure.md): regaining slack quickly.
- [What no recovery protocol can do](impossible-recoveries.md): the arguments behind the promises' assumptions.
- [Comparing the replicas' states](comparing-replicas.md): finding and replacing one that differs.
- [Binding disks, maps and messages to a cluster](cluster-identity.md): keeping foreign disks out.
- [Founding is one act, on named disks](founding-on-named-disks.md): never making a second cluster.
- [Keeping fences rising across restores and recoveries](fences-across-restores.md): generations and the ledger.
- [A recovery hears from every other cell, or retires it](retiring-cells.md): never serving a home twice.
- [The root lists every cell before its first home](listing-cells.md): knowing which cells to ask.

## Clients and features

- [What a client believes, and when](client-leases.md): deadlines, doubt and events.
- [Applying an operation once, and knowing when it never will](applied-once.md): retries and receipts.
- [The cell holds the fact](facts-in-the-cell.md): what nodes and libraries no longer imitate.
- [Whole records, bundles and successors](whole-records.md): creates, requests and upgrades of controllers.
- [Controllers in other languages: a sidecar](sidecar.md): Python and Java behind the Go client.
- [One leader](one-leader.md): an election that leaves time to stop.
- [Where a cell is led from](leaders-near-writers.md): following the writers, and coming to rest.
- [Stopping a program when `hold` cannot](guarding-programs.md): the guard process.
- [One rule for the threads of the Python and Java libraries](threads-of-the-libraries.md): what an exception may cost.
- [Going back to a moment](revert.md): dating changes, and borrowing records from their owners.
- [Realms have cells of their own](realms.md): keeping homes in some regions.
- [Records that expire](records-that-expire.md): why each replica keeps its own time.
- [Aliases and unique numbers](aliases-and-numbers.md): why the pointer is claimed first, and why there are no blocks.
- [The feed](feed.md): history on disk, and cursors across homes.
- [Evening out a pool](rebalance.md): why the caller names each move, and no cell keeps a plan.
- [Finding an owner from memory](routing.md): addresses, a feed of owners, and what a hundred routers cost.
- [HTTP/JSON from the gRPC services](http-json.md): one schema for both.
- [Quotas, viewers and the audit trail](quotas.md): sharing a cluster among teams.

## Search

- [Gossip groups against the alternatives](search-designs.md): the designs that were simulated.
- [Range groups that are real, and cheap](search-groups.md): members for each range of values.
- [Ages and completeness without wall clocks](search-ages.md): proving that a report is fresh.
- [The cost of asking for the time](search-time.md): witnesses, timekeepers and near clocks.
- [Where a site's hosts are listed](search-inventory.md): remembering silent hosts.
- [Who asks all cells](canvassers.md): finding a moved host or home.
- [What no search can know](search-limits.md): the arguments behind its assumptions.
- [What search costs](search-cost.md): messages, scans and rationing.
- [Where search's messages go](search-packets.md): a count by kind, what would cut it, and a cheaper scan.
- [Why a fleet with no fault flagged and refused searches](search-flags.md): brief pauses, and rations.
- [Counts that are added up in the groups](search-counts.md): sums without duplicates.
- [Placing work without collisions](search-placement.md): spreads, totals and reservations.
- [Reservations that fail over](reservations-in-pools.md): why the cell checks that one fits.

## Connections and security

- [Connections between nodes](peer-connections.md): having them ready for a failover.
- [Lateness ends no connection](late-peers.md): shut windows, slow handshakes and one budget for dials.
- [Clients' connections: noticing silence, and bounding requests](api-connections.md): keep-alives and limits.
- [Identities and revocation](identities.md): certificates and roles.
- [Spreading the list of revoked certificates](revocations.md): nodes pass the list on.
- [Keys for datagrams](datagram-keys.md): sealing renewals.

## Operating a fleet

- [Explaining a write](explaining-writes.md): `locate --explain`, and each cell's load.
- [Rolling upgrades](rolling-upgrades.md): one format that an operator turns on.
- [Old formats](old-formats.md): why a cell must still apply the entries of three releases.
- [What still serves releases before 0.7.0](what-serves-old-releases.md): what could go, and what must stay.
- [Evacuating a region](evacuation.md): moving each record once.
- [An image, manifests and a dashboard](containers.md): where Kubernetes' habits are wrong for a node.
- [Telling operators what happened](failover-history.md): the cells' record of failovers.
- [Looking at a fleet that is partly dark](waiting-for-the-silent.md): a status that does not wait.

## Testing and reviews

- [The layout of the node](layout-of-the-node.md): what left the gateway and the host, and what could not.
- [The parts of a replica](parts-of-a-replica.md): six packages, one meaning for each word, and the proof that nothing changed.
- [What the simulator found](simulator.md): its bugs and blind spots.
- [Checking millions of operations without a search](history-checker.md): how drills judge a history.
- [Whole fleets on virtual time](virtual-time.md): pausing, killing and starving real nodes inside one program, and the bugs that the drills' twins catch and miss.
- [Which twins may stand in for their drills](checking-the-twins.md): an independent check of all 54 on planted bugs, and the twenty drills that left CI.
- [The test network](test-network.md): namespaces with real delay and loss.
- [One library for the cases](case-library.md): what the copies differed in, and a run of all cases.
- [Failing disks and wrong clocks under real processes](real-disks-and-clocks.md): faults that the simulator cannot give.
- [A drill across machines as one command](fleet-drill.md): runs that keep their verdict.
- [A cluster inside a user's test](test-cluster.md): `kestreltest`.
- [Auditing partial faults and other clients](audit.md): the independent check.
- [An audit of copied writes, lossy links, a short TTL and six voters](audit-of-the-burst.md): a model-made check from outside.
- [An audit of upgrades, backups and one believer](audit-of-0.6.0.md): a model-made check before release 0.6.0.
- [An audit of failed acquires, dense cells, lists and counts](audit-of-0.8.0.md): a model-made check before release 0.8.0.
- [An audit of six voters, pools, routers, reverts and expiry](second-audit-of-0.8.0.md): a second model-made check before release 0.8.0.
- [An audit of the witness, aliases, numbers and realms](third-audit-of-0.8.0.md): a third model-run check before release 0.8.0.
- [An audit of bursts, patience, acquires, receipts and damage](fourth-audit-of-0.8.0.md): a fourth model-made check before release 0.8.0.
- [An idle owner in the audit](an-idle-owner-in-the-audit.md): a false alarm of `keeps-serving`.
- [A test of permits from outside](test-of-permits.md): a model-made check of liveness.
- [An operator's check of 0.6.0](operators-check-of-0.6.0.md): a model follows the manual.
- [A review of the tests that 0.6.0 changed](tests-changed-in-0.6.0.md): a model-made review of replaced tests.
- [Are the changed tests as strict as before?](review-of-changed-tests-0.6.0.md): another such review.
- [A review of the tests that 0.8.0 changed](tests-changed-in-0.8.0.md): a model-made review, and random logs played on both releases.
- [A review of the witness and the twins of cases](review-of-the-witness-and-twins.md): a model-made review, one panic, and the seven twins that may stand in.
- [A review of the brake on disks](review-of-slow-disks.md): a model-made review of the slow disks' new injector, and of one retry.
- [The last review of 0.8.0](last-review-of-0.8.0.md): a model-made review of the last changes, their tests and CI.
- [Commands that are interrupted](interrupted-commands.md): kills and full disks.
- [Are the checks as strict as the promises?](checks-of-0.7.0.md): the same for 0.7.0, and how near the cases come to their limits.
- [The cases under crowding](cases-under-crowding.md): six causes of failures now and then, and the thinnest margins.
- [Failovers under withheld time](failovers-under-withheld-time.md): an injector that starved nodes, and six places where patience added up.
- [What the code assumes of its libraries, and what overload showed](library-assumptions.md): raft, Pebble and gRPC.
- [Twins of the cases that only drop or delay packets](twins-of-cases.md): 24 cases of `failover` on virtual time, the bug that each catches, and three that caught none.
- [A CI that is shorter, and hides less](shorter-ci.md): what may overlap, and four ways in which a failure could pass.
- [The README's tests on two cores](tests-on-two-cores.md): which packages outgrew ten minutes, and two kinds of test that failed when starved.
- [A review of 0.7.0 before a redesign](review-of-0.7.0.md): a model-made review of the design, the checks and the manual.
- [What the manual leaves out](shorter-manual.md): the mechanisms that were cut from it.

## Comparisons and old figures

- [Giving etcd its best shot](etcd.md): its tuning and recipes.
- [Beside sharded stores](sharded-stores.md): Oxia, NATS and Valkey, and what carriers need.
- [Why MUSIC's design does not scale to this job](why-not-music.md): the closest prior system.
- [Past runs](past-runs.md): the figures of 0.3.0 and before.
- [Figures of 0.4.0 and 0.5.0](earlier-figures.md): those that the manual gave until 0.6.0.
- [Figures of 0.6.0](figures-of-0.6.0.md): those that the manual gave until 0.8.0.
- [The timings of 0.6.0](release-timings.md): every run of the release's last measurement, beside 0.5.0 and etcd.
