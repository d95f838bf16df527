# What no search can know

Four known issues were said to be beyond any design. A model-made review gave arguments, which are checked here. [The manual](../docs/search.md#what-search-assumes) states what follows.

## A dead host and one that is cut off: the argument holds

Take a run in which a host is cut off at some moment and goes on making reports, and one in which it dies then. Every node receives the same in both, for any length of time.
Promise 4 demands a flag in the first, so the second has it too. A timeout ends the flag in both. So does the end of a connection, [which a proxy can cause](bugs/proxy-hides-cut-hosts.md).
Only word from outside tells them apart: the host's own, or an operator's. `TestADeadHostFlagsOnlyAnswersThatItCouldHaveChanged` shows the least that must be flagged.

## A dead site and one that is cut off and takes new hosts: it holds

A site is silent, and an operator retires it. In one run its node is dead and its hosts have retired elsewhere. In the other it runs behind a cut, and has taken a host that nobody else has ever heard of.
The fleet receives the same in both. Either every retirement of a silent site leaves a flag until an operator ends it, which `search/retired-site-revives-retired-hosts` forbids, or that host is not awaited.
The flag would also say nothing that the operator did not know when retiring the site. So a reply now says whether its hosts are `enrolled`, and from then on no retirement forgets them.
`TestHostsThatJoinACutOffSiteAreAwaitedAfterItsRetirementIfTheyWereToldSo` shows both sides.

## A brief visit to a stand-in by a reporter that numbers no calls: it holds

A model-made review found that such hosts flag their own site for good, at 20 of 20 seeds, if they retire at a stand-in as soon as a search finds them there. Release 0.5.0 flagged at none.

Their node is cut off, and then crashes. In one run the hosts stay retired. In the other they report to it once more before the crash, within 1.7 s of their last report there, and are then cut off.
The node saves nothing for a report that is on time, so its disk and all messages between nodes are the same in both. The second run needs the flag. Numbered calls tell the two apart, and so does a longer stay.

| Seeds flagged, of 20 | 0.5.0 | Now |
|---|---|---|
| The hosts stay retired | 0 | 20, needlessly |
| They come back | 0: **a wrong answer** | 20 |
| They come back, and number their calls | 0: **a wrong answer** | 20 |

Counting the last report as proof of the stay, and looking for other lists sooner, would bring back the first column. Syncing every such report [is no cure either](#a-second-review).
Three reports at the stand-in are enough in the simulator. `internal/lab/searchsim/visit_test.go` has these runs.

## Machines that all freeze with every clock: it holds, with a gap

The review's argument: take the machines whose messages reach a caller during a query. Freeze them all just before it, with the caller and every clock, and delay all other messages.
Each reads what it would have read, so the answer is the same, and old.

The last step fails for one kind of design. If a query sent a nonce to the hosts, and returned only reports that echo it, a freeze *before* the query would do no harm. So the claim has two parts:

1. **A freeze during the call defeats every design.** Let it begin after the last report is made. The caller hands over the same answer, as much later as one likes.
2. **A freeze before the call defeats every design that returns a report made before the call.** The review's argument shows this.

What would waiting cost? The nonce must reach each site, go out in a reply to one report, and come back in the next and then in a batch: about 1 to 3 s, against 2 ms inside a region. That is an estimate; nothing was built.
It would be needed whenever some region does not reply, since that may be the only one that did not freeze. So every query would wait throughout a region's loss and on both sides of any split,
which is when tools look for room. `search/old-tool-waits-long-into-split` and `TestACallerWaitsOnlyAtTheStartOfASplit` forbid that. And by the first part the promise would still need the assumption.

So these stay, as tests of the assumption's edge:

| Frozen, and reaching no other region | Answers | Test |
|---|---|---|
| A minority of the regions | Old reports, flagged | `TestASideOfALongSplitThatFreezesWholeStillGivesOldReports` |
| A majority | Old reports, not flagged. Flagging them would flag every answer while any region is dark | `TestAMajorityOfRegionsThatFreezesAndReachesNoOtherStillGivesOldReports` |

## Witnesses whose uptime matches a frozen clock: it does not hold

They can see that two counts of time have met. That is [fixed](bugs/uptime-matches-frozen-clock.md).

## A flagged answer with no old report: only by returning nothing

A side with no witness that hands over any report hands over the same one if it all freezes just before. So only a side that returns no hosts is safe, and [waiting gave more old reports, not fewer](bugs/frozen-side-gives-old-reports.md).
That design is possible, and was simulated. It ends search wherever a region is cut off, though no clock has stopped, and still leaves the frozen majority. It was not adopted: this is a trade-off, not an impossibility.
The same holds for a query that trusts near clocks. Nodes do heed [every other sign](bugs/signs-of-a-freeze-ignored.md) that we know of: their date, the caller's, and their hosts' clocks.

## A host that only a lost disk knew: it holds while reports wait for no quorum

A site is cut off, takes a new host, and loses its disk. In another run the host never came. Every machine that is left has the same state in both, so either both are flagged or neither.
Flagging both means an operator's word after every restart, since a disk that was put back looks like any other. Refusing the report instead would hide a cut-off site's new hosts from its own tools.
A reporter that needs more has the reply's `enrolled`.

## A site that was added beyond a split: it does not hold

We had thought that a flag would make every search depend on the parents. One site of each region can ask for all, and no query need wait. That is [fixed](bugs/split-hides-added-site.md).

## A second review

A model that had written none of this tried to refute each argument. It refuted the last one. The rest is reasoning, and nothing was built for it.

| Claim | Attempt | Verdict |
|---|---|---|
| A frozen majority gives old reports | Demand a witness in every region, or a nonce from the hosts | **No design avoids it.** Take any run that hands over a report, and freeze the caller's side after its last message has arrived. Stricter designs only shorten the time in which a freeze does harm |
| So does a frozen side of a long split | Return no hosts without a witness | **A trade-off.** That design removes this run, at the price of all search behind a split. It cannot make the promise unconditional, by the row above. These answers are flagged, so a caller that drops them has that design |
| So does a query that trusts near clocks | Look for further signs within the region | **No design avoids it** without leaving the region, which is what the option forbids. It is off by default |
| A host that only a lost disk knew is missing | Refuse reports until the host is listed | **No design avoids it** if the disk was put back, since that looks like a restart. Refusing changes no answer: the host is as absent, and as unknown, as one whose first report never arrived |
| The same, with a new disk or a retired site | Flag until an operator says that no host is missing | **A trade-off.** A node can see both events. But the operator knows no more than the fleet, so the word would be given blind after each |
| A brief visit by a reporter that numbers no calls flags its site | Sync each of its reports | **No design avoids it.** The disk would then show two reports a second apart, but not whether a visit of under a second fell between them or after them. Only clocks that agree across the cut could tell. The flag is needless in one run and required in the other |
