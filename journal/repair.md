# Repairing groups, and spreading the maps

## The problem

After a region is lost, every group that had two voters there has no voter to spare, and one reboot
stalls them. They need five voters again within 90 s, without the copying hurting the failover and
without a pause or a restart setting it off.

## Choices

**The group's leader says who is away, not the parent.** The parent's links say little about the
group's, and a leader exists only with a majority, so a group without one is never touched. The
parent probes only the sites that it might choose: at most 16 in each of six regions, and only
while it needs one.

**20 s of silence, confirmed for 3 s.** Without the confirmation, a cell that regains its majority
after a long split reports its other two voters as long silent, a moment before it hears them.

**The wish goes into the parent's map first.** Sending it straight to the group saves a commit, but
a group could then change all its voters while no map names any of them. As it is, gossip always
brings a node some site of the group, so a node that cannot find a cell never asks a parent, and a
lost region causes no stampede on the directory.

**Maps spread by gossip between fixed neighbours.** Polling the parents would put 3,000 nodes on
the 5 root voters. Random peers would cost a handshake for each new peer. Each node has at most
five neighbours, sends one of them its versions every 2 s and all of them news, and pulls a map
only when it is behind. In `internal/net/mapcache`'s test, one change reaches 40 sites with at most 45
transfers. Whole maps travel, not differences: 18 kB for a region of 200 sites, 42 kB for the root of 3,000.

**A retired region's cells are adopted, not emptied.** Moving every home out and deleting the cells
races with a move into one of them, and the loser is data. Adoption changes only which map lists a
cell; ordinary repair then moves its voters. No cell is ever deleted.

## Measured

`kestrel drill region-dark --regions 5 --sites 6 --sites-per-cell 1 --records 15000 --writes 300 --repair`,
on a 32-core machine that was busy with other work: five voters in all 36 groups 34.9 s after the fault.
That was before the changes below. The later part of that run, the region's return, coincided with
a load average of several hundred and failed 5,052 writes, so it says nothing about returning.

Two runs of `kestrel drill calm` on the test network covered planned changes instead, and neither
failed a write. One changed `voter_spread` and drained a site, which moved voters in all 17 groups
of 20 sites. The other drained every site of a region and put them back: the slowest write took
454 ms, and no lease was in doubt.

## What went wrong

- The first wish of each repair only reordered the voters, because no candidate had been probed
  yet. That lost a round and sent a map to every node for nothing. Probing now starts half-way
  through the 20 s.
- Evening out the sites' loads ran between the steps of a region's return, and moved some voters
  twice within 10 s. It now waits until no map has changed for 15 s.
- With that, the model of 1,000 sites was still moving voters four minutes after the region
  returned. The first guess, that differences of two replicas are not worth evening out, changed
  nothing. The cause was the rule that a site must answer for 30 s before it gets a voter: only the
  dozen sites probed first qualified, so every parent piled onto them. The 30 s now apply to the region.
- Status waited 2 s for dead sites and then printed what the groups had said before the wait: no
  leader, although the election was over. It now asks the groups again.

## A voter to spare within seconds

With two voters lost, a group waited 23 s and then for its turn among eight. Now a group with no slack is *rescued*: it gets one new voter, in a region
that one of its live voters vouches for, with no probe first, and not while its cell is failing over.

| Rescue | Result |
|---|---|
| All groups at once, after 4 s (`899b54a`) | Every group had slack 6.1 to 8.4 s after the fault, in one run of 40 sites. On 60 one-core machines it copied 24 cells just after the burst, and they went from 48 to 65% busy |
| After 5 s, spread over 1.5 s, and called off if the voters return (`2764e19`) | Calling off works, but a region that returns after 5 s still met rescues that had just begun |
| **After 10 s, a quarter of the groups at a time** (`4a24f9d`) | Five voters in every group after 33.6 s, with four regions of 10 sites |

Groups with under 1 MiB to copy keep the quick way. For the others **the target of a spare voter within 10 s is missed on purpose**. The
[leader's own step](second-failure.md) covers a reboot meanwhile, but not a second voter that stays away.

We first blamed the rescues for false failovers after a region's return. On four overloaded cores a build with rescues put off had them too, and on the 60 machines one with rescues but
from before the renewals' beat had none. They added load; late renewals that fed on themselves did the evicting.
