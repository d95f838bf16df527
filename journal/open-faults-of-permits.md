# Faults of permits that are still open

A full machine used to evict healthy owners: see [the cure](patience-of-the-crowd.md).

## Cases that failed now and then

| Case | Seen | Cause |
|---|---|---|
| `failover/heavy-loss-keeps-leases`, `slow-lossy-region-writes-on` | 16 to 18 s without a write | [Late answers revived owners](lossy-ways.md) |
| `failover/slow-disks-keep-late-owner` | Up to 19.8 s | [The kernel broke working connections](bugs/slow-disks-keep-late-owner.md) |
| `moves/idle-check-meets-move` | One owner of 600 evicted, on crowded cores | [Patience came a renewal late](bugs/idle-check-meets-move.md#a-second-cause) |

## Slow elections

Two scenarios of the simulator pass the 15 s, and both spend most of it without a leader.

- **Every node stalls for 1.2 s in every 1.7.** An election takes up to 9 s, and a commit 1.7 to 3.4. The new leader then serves for 3 or 4 s before it blames anyone, of which a stall counts half.
  The healthy waiter's touches need seconds to reach it too, so a much shorter wait would end both. Cutting the wait after a withdrawal from 4 s to 3 took one phase from 15.45 s to within the bound.
  Of 28 phases, 8 are still late: six by 0.45 s, and the worst by 3.95.
- **Syncs take 1.7 s or more.** We had blamed the dead owner's last touch, which voids an expiry. In fact the first election fails: once two voters stood 85 ms apart, on pre-votes that had waited behind a sync,
  and once a voter's log grew past the candidate's. The second term began 6 to 7 s later.
  Pre-votes now wait for no sync. Of 224 such failovers, with syncs of 0.7 to 1.9 s and two TTLs, 20 had taken 15 s or more, and now 6 do, up to 20.1 s. Hastening only the pre-votes to others, and not a candidate's own, gained nothing.

## Where permits are weaker than 0.5.0

A node confirms renewals by itself for as long as its permit lasts. That is why an election causes no doubt, and it has two prices. Neither passes the 15 s.

| Wait | What would shorten it | Why it is not built |
|---|---|---|
| A lease that is taken from a live session may be believed for 11.4 s, if the node cannot reach the cell. An unanswered acquire without an ID always waits that long | The leader frees the record once every node with a permit has touched since | The session has usually just left a node, whose permit has 7 to 10 s to run. To cut that short, sponsors would have to change their numbers on demand, and permits without supports would remain |
| After all voters restart, a failover takes up to 11.4 s | The log keeps each session's supports, and a count of how long no other permit has been given | Sponsors are restarted along with the voters as a rule, and then withdraw nothing |

## Rare seeds

Of 5,000 seeds of the simulator, 11 failed at `d028d2db`. Ten ended an owner that the checks take for healthy.

- A sponsor had withdrawn and given a new support, which waited for the next touch. A second withdrawal then ended the session, while two sponsors answered. A new support is now named at once.
  Doing so for a stand-in's too would have every node touch in the midst of a region's failover.
- Others were one-way cuts that a voter did not take for isolation.

After both changes 2 failed. In each, two sponsors and the leader had missed the owner in turn.
We also tried to have a cell that hears all its voters wait as long as it had been down. It saved no seed, and is not in.

With retractions and quicker pre-votes, 1 failed. After an outage, every voter had installed a snapshot, and so assumed a new permit. The grant took just over 15 s.

Later, 3 of 5,000 failed. In two, the owner had been cut off for about 2 s. The leader seems to have proposed the expiry as the network healed, just before the retractions came.
In the third, one entry has a release and then its session's detach, and the check of moves still expects the session to own the record. That looks like a fault of the check.

## Beside the audit

At `3b12922d` all of CI's cases passed on an idle machine. A second run shared it with five audits by mistake, and two missed the 15 s:
`heavy-loss-keeps-leases` took 15.3 and 15.9 s for two owners of 45, and `slow-disks-delay-long-ttls` 16.1 s. Neither is traced.
In a third run, on an idle machine, those passed and `long-ttl-hardly-hears` took 15.2 s for one owner of 15. So the bound under heavy loss is an open bug, and its two cases are known issues, with their limits unchanged.
[A later page](budget-of-a-failover.md) traces them.
