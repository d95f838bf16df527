# A site that went back to its old machine voted on an old disk

- **Found by** a model-made study of recovery (`cases/fleet/replaced-machine-votes-on-old-mark`).
- **Showed:** a saved write was lost at all five voters and its fence was granted again, in 4 runs of 4. A container that returns to an earlier host is enough.
- **Cause:** a mark proves that nothing later ran on *its machine*. A recovery election, or the joint membership that swaps a site's identities, lets another
  machine answer for the same identity. The first machine then still has the identity and its proof, and lacks what the second acknowledged.
- **Why the simulator and the model missed it:** each site had one place for marks.

## The rule

A site's runs are ordered. A replica that knows a later run ignores the earlier, and a run that hears of a later one begins again under a new identity.
Every message names its sender's run. Votes, pledges, recovery elections and changes of the members name every run that their sender knows.

| Option | Verdict |
|---|---|
| A restart with proof first asks two voters whether it is still the latest | A round trip for every restart, and no help for an old machine that was only paused |
| Name a run for each *seat*, with the term of the election that may seat it | The study's sketch. It passes the case. By argument it has two gaps. An election that names a run from a stale heartbeat outranks a true swap in an earlier term, unless two numbers are kept. And a site that echoes its twin answers for an identity that nobody named |
| Void every run seated before the election's term, with no names | Sound, but rival elections after a power cut would unseat voters that had just been seated |
| **Order the runs of each *site*; the loser begins again** | Chosen. The order need not be the true one: any two runs are comparable, and only the greater can count once either has |

Two wrong guesses on the way. Letting a run that has no vote raise its number and keep its identity is unsafe: it may be a voter without knowing it.
And every heartbeat first carried the whole list, about 130 bytes. Only the messages that decide need it, so the others carry 19.

A run is numbered by the date, or by one more than the latest that it knows if that is greater. The date decides nothing. It spares an empty disk a second start,
and makes it unlikely that a run which died unheard by most outranks the one that came after it. The simulator gives replicas no date, or a wrong one.

Raft cannot take a vote back. A candidate that holds one from a superseded run takes no more in that term, which is as if their messages were lost.

## What each part gains

| Without | Found by |
|---|---|
| The whole rule | The case; two scripts and the random runs of the simulator; Spin's variant 11 |
| Names in a recovery election | Spin's variant 12 |
| Names in the entry that swaps a site in | Spin's variant 13 |
| Names with a vote | `TestAVoteTellsItsCandidateOfALaterRun`; Spin's variant 15 |

With the rule the case passes, and Spin holds in 3 and 24 million states with three sites, and in 8.7 million with five. Variant 15's size held in 52 million, keeping only their hashes, and is too large for CI.
In 8,000 random runs a site went back to a machine 1,222 times, and no log split.
The model has the later run outrank the earlier; only the simulator has it the other way.

## Costs and limits

- At first a run voided the earlier ones as soon as it was heard. That [stopped groups](old-machine-stops-group.md), and now it must have been offered a vote.
- An operator's `vouch` lets a run be seated with too few others knowing. So it also says that no other machine will run that site on an earlier disk.
- Machines that were left before 0.6.0 have runs of number zero, as do those that have kept their marks since. Two such are ordered by chance, so wipe the former.
