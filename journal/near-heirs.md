# Near heirs

## The problem

Heirs were chosen by their distance from the cell's leader, which makes first writes quickest. A key space's homes lie in all regions' cells, so one controller's crash sent 599 of its 900 subscribers to other regions, though its neighbour had room for all.

## The choice

| Option | Verdict |
|---|---|
| A setting, `Near` | A subscriber that leaves its region is slower for as long as it stays away, and a far first write only once. So it is the default, with no setting |
| The state machine compares regions | The topology is not in the log, and a checkpoint does not describe an ended session. Replicas would differ |
| **The leader names *vicinities*: a region's ended owners with their sites, and the heirs that count as near** | Chosen. The deal orders heirs by that, and then as before, so bundles and room work as they did |

The danger is an heir that is dying with its neighbour. It used to be protected by its distance, or to get a small share, and would now get everything. So an heir is near only if its trouble would have shown:
it is not missed, its TTL is no longer than the owner's, its region's voters are not all silent, and no owner there is cut off. From 1,024 records on the site is ignored, since one node would be the limit.

The cell also needs standbys in the owner's region. A region now stands by for two of its controllers wherever it holds 1/32 of a cell's records in the pool.
Without that share, the odd handoff would make every region stand by with every cell.

## Gain

| One controller crashes, and its neighbour has room for all | The neighbour got, in 0.7.0 | Now |
|---|---|---|
| 900 records of a key space, in three regions of two sites | 301 | 900 |
| 60 records of a far cell (`heirs/crash-sends-records-abroad`) | 0 | 60 |

`TestARecordStaysNearItsOwnerUnlessThatWouldDelayIt` has the dark regions, in the simulator.

## What is left

- An orphan has forgotten its owner, so drains, and records that first found no heir, go by the leader's distance.
- Standbys are planned by region. Outside its own site's cell, an owner's site has one only by chance.
- The further standbys' cost in the calm was not measured on a large fleet.
