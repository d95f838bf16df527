# A sponsor tells two voters

## The problem

A sponsor kept a key for all five voters of each cell that it might have to tell. That grows with the cells of the twenty sites that share it.
And a renewal named at most 32 blocks of 64 cells. Further cells heard no withdrawal, so their failovers waited for the permit, and nothing said so.

## The choice

A sponsor tells two voters, and names both in the message. Each passes it on to the other three. `internal/core/permit/told.go` has the rule, which needs format 8.

| Question | Choice | Why |
|---|---|---|
| Which two | Those of the sponsor's region, and then the last of other regions | A word that goes through a neighbour arrives no later. The prototype told only one where its region had one |
| Who passes on to whom | The message says who knows | The prototype had each voter work out whom the sponsor had told. With different lists of voters, one could be told by nobody |
| Cells in one or two regions | All are told | Their sponsors would share the same two voters |
| More than 32 blocks | Further pages follow each renewal, as joins | No new field is needed. If the last join is lost, that one sponsor misses those cells |

Barriers still go from every voter to the sponsors. They are rare, and three of five now pay a handshake.

## Gain

A sponsor keeps two keys for a cell in place of five. The prototype measured 919 keys in place of 2,174 on 120 sites, and this version was not counted on a fleet.
A withdrawal costs eight datagrams in place of five. On virtual time the gap with six cells was 1.674 s before and after.

## A test that passed by luck

`TestTwoOutagesInARowEvictNoLongTTL` demanded no eviction in 50 phases with outages 0.5 s apart. The extra datagrams shifted the simulator's jitter, and four phases evicted.
Neither version meets that demand:

| Evictions, 0.5 s apart | Seeds 1 to 5, in 50 phases each | Seed 1, in 250 phases | The same, 0.6 s apart |
|---|---|---|---|
| All voters are told | 0, 14, 47, 2, 19 | 7 | 0 |
| Two are told | 4, 11, 50, 2, 11 | 15 | 0 |

We looked for a fix first. In the phases that fail, the first ping leaves late in the half second, and the answer to the stale touch meets the second outage.
Touching as soon as sponsors answer again changed nothing, since the touch waits for that ping too. More pings would be more work for a cell that is only late.

A first replacement allowed a tenth of seed 1's phases to evict, which is weaker than 0.7.0 was. The test now plays five seeds at three gaps, and allows no more evictions than 0.7.0 had in the same 750 runs.
It still demands none of seed 1 at 0.6 s.

| Evictions in 250 runs | 0.5 s apart | 0.6 s | 0.7 s | In all |
|---|---|---|---|---|
| 0.7.0 | 82 | 50 | 27 | 159 |
| With this change, and the others of its release so far | 78 | 49 | 17 | 144 |

A gap that is 50 ms shorter adds about 30 evictions to one column, so the bound would notice a recovery that took 15 ms longer.
