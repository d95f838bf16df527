# A node that comes back last awaited hosts that retired at their stand-in

- **Found by** an independent model-run test (`search/late-home-awaits-retired-hosts`).
- **Showed:** a region's nodes were killed. Hosts moved to a stand-in and retired there before their own node was back. It flagged its site until `--forget-silent`.
  So it did for hosts that retired in another shard, or within 4 s.
- **Cause:** hosts were struck only from the copies of a roll in the memory of their own shard's members, which restarts lose.
- **Fix:** a retirement names the other sites that its client has reported to. The node keeps a *farewell* for each, on disk too, and sends it every 2 s until it is heeded.
  A site drops the host only if the last call that it had of it is an earlier one of the same sender. It saves each host's sender and serial with its roll.
- **Cost:** 13 bytes a host on disk, up to 20,000 farewells at a node, and a connection to each site that one is for.
- **Test:** the case, `TestARetirementAtAStandInReachesTheHostsOwnSiteAndHidesNoLaterReturn`, `TestAFarewellOutlastsACrashThatTheRollDidNot` and `TestARetirementAtAStandInNamesTheSitesThatWereSentNoLaterCall`.

We had twice declined this design. A host that retires at a stand-in and reports at home again within 1.7 s was no new arrival, so its saved serial would be too low, and a crash could then hide it.
Each call now says the highest serial that its client has sent elsewhere, which makes that an arrival, and [arrivals are synced](power-cut-forgets-returned-host.md).
A node heeds no farewell until members have had their time to remind it, since its disk may be old. A host's word that it has gone home names no site, and so is no farewell.

An independent model-run test then found that a first report which was held up could arrive after its farewell (`clients/held-up-report-outlives-farewell`). A site now remembers for 5 minutes
a farewell for a host that it does not have: `TestAFarewellForAnUnknownHostOvertakesOnlyItsSendersEarlierCalls`.

**What is left** only flags. A reporter of 0.4.0 names no site, and no reporter names one that has never answered it, or that a concurrent, later call has gone to. One that has restarted since it left is another sender, and nothing says which of two senders spoke later.
Those depend on the members' copies as before: `TestHostsThatRetireInAnotherShardWhileTheirNodeIsDownAreStillAwaited`.
