# A region that hardly heard kept the lead

- **Found by** the developers, in the simulator.
- **Showed:** a region that lost 90% of what came to it led its cell for up to 14.1 s, so its owners' records could miss the 15 s.

| Cause | Fix |
|---|---|
| A link was lossy with three gaps in 16 heartbeats. At 90% a gap is about as long as that window | Two long gaps among the last four heartbeats that *came* count too, and so does a new silence after one |
| The leader gave way only once an offer had crossed the lossy link | Followers stop heeding a lossy leader if they have a steady majority outside its region |
| It handed the lead to its neighbour, which was resting and so seemed to reach more voters | A leader that has lately lacked a majority makes no such hand-over |
| Its region heard no better candidate, stood first, and took one stray heartbeat for a pre-vote | Voters with a steady majority elsewhere give a blamed region no pre-vote. They also blame a leader that they hear and that does not hear them. No pre-vote is presumed over a link with a long gap |

Seconds until another region leads, in 300 seeds each:

| Lost | Before: median, longest | After |
|---|---|---|
| 90% of what comes | 4.2, 14.1 | 3.6, 7.8 |
| 60% of what comes | 3.8, 9.9 | 3.3, 7.7 |
| 90% of what is sent | 1.7, 10.7 | 1.7, 6.3 |
| 60% of what is sent | 4.0, 8.2 | 3.7, 9.3 |

- **Left:** that one seed of the last row is over the 8.5 s that the tests allow their 60 seeds.
- **Failed attempts:** the last three fixes without the first left 12 s. Presuming pre-votes only after four heartbeats in a row made starved cells elect in up to 12.7 s, from 6.0, probably because a node that wakes sends several at once and they overtake each other.
- **Cost:** a blamed region may not lead for 10 s while the others can do without it.
- **Test:** `TestARegionThatHardlyHearsSoonLosesTheLead`.
