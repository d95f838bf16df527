# Making the chosen successor win

## The problem

To scatter a burst, a region's cells are given different successor regions, each with two of the cell's voters. The fifth voter sits in the nearest region, so that calm writes stay fast.
But the nearest voter always has the longest log, and Raft lets only a longest log lead. On the small fleet, with successors assigned, one region still sent three quarters of the burst.

## Options

| Option | Verdict |
|---|---|
| Let the nearest win, and then hand over | Two more round trips inside the gap |
| Send to all voters at once, so that logs are equal | The far ones still lag by the difference in distance, and [holding appends for them](cpu-per-write.md) is what makes small cells affordable |
| Vote for a shorter log, and have the winner fetch the rest, as Paxos does | Changes the library's safety argument |
| **Survivors even out their logs while they wait** | Chosen |

Between 450 ms of silence and the election at 1.1 s, the survivor with the longest log sends the others its tail, as an append in the old leader's name. That is safe: a log that ends in the present term is a prefix of
that leader's, so the message is one that the leader could have sent, and the network could have delayed. With equal logs, rank decides. If the tail does not arrive, the longest log wins as before.

With this and the [beat](renewal-beat.md), the small fleet's median gap went from 2.75 to 2.36 s (`87e5494`, `8805a4b`, one run each). Its p99 did not improve in that pair: 3.34 and 3.73 s.

## Slow voters outbid each other

An attempt at an election had three round trips and 400 ms, always. On overloaded cores the independent check saw three healthy survivors go from term 5 to term 15 in 32 s without a leader: each vote was
synced just after its candidate had given up. The simulator showed the same with syncs of up to 1.5 s.

| The attempt's slack | Time to a leader in 20 seeds, worst three |
|---|---|
| Always 0.4 s | 39.4, 33.7, 19.5 s |
| **0.4 s, then 1.6 s and 4 s after terms that found no leader** | 6.1, 5.1, 4.0 s |

The first attempt is unchanged, and so is an ordinary failover.

## Two round trips that were not needed

One cell's worth, three alternating runs each. Write gap at p99, in seconds.

| Change | Drill | Before | After |
|---|---|---|---|
| A pre-vote that is 100 ms overdue is read off the voters' heartbeats | All links 250 ms | 2.60, 2.42, 2.39 | 2.34, 2.29, 2.23 |
| A lone session is reported 150 ms early | `site-dies` | 1.77, 1.87, 1.77 | 1.76, 1.80, 1.76 |
| And a refused connection to the leader starts the election 400 ms later, not 1.1 s after its last heartbeat | `site-dies` | 1.87, 1.88, 1.81 | 1.65, 1.74, 1.68 |

We expected the early report to hide the expiry's commit. It did next to nothing by itself, because that site also leads its cell, and the report waited for the election.
The refusal also took the other records' stall from 0.9 to 0.6 s, and in `node-dies` from 1.0 to 0.45 s. It helps only where a process dies and its machine does not.

Reading the pre-vote at once, without the 100 ms, would raise the term in a blip that near voters ride out today.
