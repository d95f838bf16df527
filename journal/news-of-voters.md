# News of voters

## The problem

Every node hears of every change to a map, and the changes come more often the larger the fleet is. In [a quarter of the grown fleet](a-quarter-of-the-fleet.md) they were 65 of a machine's 950 messages a second.
The whole fleet has four times as many, and a failover changes the voters of every cell that had one in the lost region, just when machines are fullest.

## The options

`TestVotersThatKeepChangingCostANodeLittleAndDelayNoOtherNews` changes a voter eight times a second among 160 sites, on virtual time.

| | A node's messages a second | Of them over TCP |
|---|---|---|
| Announce any news within 0.2 s, and send patches over TCP | 46 | 6.8 |
| **Announce news of voters alone once a second, after the first five. Small patches go in a datagram** | 16 | 0.02 |
| Tell other regions nothing of a cell's voters | Not built | Any node may have to reach any cell without its parent |
| The same limit for all news | Not built | A new site, home or format would wait up to a second at each of 12 hops |

A node with old voters is redirected by any of them. In that test every site has a change of voters within 8 s, and any other change within 2 s.
