# The slowest requests of a failover

We logged every message of 60 nodes and read the merged logs. All runs had five cores of a crowded machine, and each figure is one run.

    kestrel drill site-dies --regions 3 --sites 20 --records 39000 --writes 2000 --sites-per-cell 20

## Other records stall for over a second when a leader's process dies

| Cause | Change |
|---|---|
| Voters that had been refused a connection still heeded the leader for 0.4 s, and then needed a pre-vote | They heed it no more, and the first stands after two round trips. The election ends at 0.32 to 0.39 s, not 0.69 to 0.74 |
| A node asked who leads only once its frames were late, which after any slowness took 0.8 s | A refused connection makes it ask at once |
| A candidate named the old leader under the new term. A node that believed it saw no news in the winner, and waited 1.5 s | A candidate names nobody |
| The neighbour's connections to far voters were cold, and the backlog took several round trips | It pads them once with 384 KiB |

Together they took the stall from 1.18 s at p99 and 1.60 at most to 0.61 and 0.76. The first two alone gave 0.77 to 0.89 and 1.4, with a change that we took back: sending writes along with the new leader's first probes.
Each probe repeats those before it, and 0.5 MB on a cold connection cost 0.4 s.

What remains is the election, the probe and the commit. A machine that falls silent refuses nothing, so its cell still waits 1.1 s, which is the price of riding out a blip.

## Heirs wait at a dead replica

A subscription is silent until there is news, so its node learned of the replica's death only from a late grant. With permits that news comes every 3 s, and the gap was 3.47 s in one run. A handoff took 3.3 s for the same reason.

Treating every end of a connection as a break covers only crashes, and makes idle ones dial again. Now the leader tells the sites near a voter, once, when that has been silent for 1.1 s or has started again.
They leave it, or renew there. The next run took 2.21 s: some heirs passed over the near voter, which they had last asked at the founding and still took for unfit, and got their values over a cold far connection.
They now ask such a voter again, and return to it as soon as it is fit. With cells of five the longest gap was then 1.84 s, and the stall 0.32 s at p99.

## One record, and one handoff, take five seconds

    kestrel drill region-dark --regions 5 --sites 20,8 --records 8000 --writes 400 --handoffs 60 --calm 12s --fault-for 8s

The longest gap was 4.68 s and the longest handoff 4.85. Five sessions of the dark region expired at 3.4 to 4.3 s in far cells, and at 1.4 s elsewhere. They seem to have been handed records there just before, under a first [permit](permits.md) with no supports.
That is the cause with permits; we did not trace the like tail of the relays. A handoff to a controller whose region is just returning took 2 to 3.7 s in the same run, and nothing here changes that.
With the first permits mended, the longest gap was 1.89 s. **The longest handoff was still 4.86 s.**

## Writes resume seven seconds after a power cut

Starting 60 nodes on five cores, their handshakes and the recovery election take 3 s. The start leaves nodes starved, so they wait 2 s longer before they ask anything again. The winner announced itself before
it was seated, and turned down the frames that this brought: one node's next try came 2.4 s later. The winner now announces itself again when it is seated.

Before, the stall at p99 less the 5 s without power was 5.9 and 6.6 s with twelve cells. With three cells it was 3.8 s before and 3.7 after, so that pair shows no gain.
With twelve it was 5.2 s afterwards. Most of the wait is therefore still there.

## A second look

We traced every message again. Then the builds before and after ran in turn on 32 quiet cores, three times, with the drills side by side. Each change below bears on one row, but for the vote, which also helps a region's failover.

| Drill | Before | After | Floor |
|---|---|---|---|
| `site-dies`: others' stall at p99, s | 0.33, 0.37, 0.42 | 0.31, 0.25, 0.32 | |
| Its longest | 0.68, 0.76, 0.77 | 0.50, 0.49, 0.59 | 0.42, for a write made at the death |
| Its longest write gap | 1.85, 1.85, 1.79 | 1.85, 1.92, 1.89 | 1.58 to 1.78, by the phase |
| `power-cut`, twelve cells: stall at p99 less the 5 s | 3.3, 3.4, 2.3 | 2.5, 2.4, 1.8 | About 1.5 |
| The longest handoff, with a region's loss and return | 4.71, 4.55, 4.58 | 2.21, 2.19, **4.65** | A failover's gap, and the time before the fault |
| `handoff`, with no fault: p99; the longest | 0.87 to 0.88; 0.89 to 1.06 | 0.83 to 0.87; 0.89 to 1.01 | |

### Handoffs

We had taken the tail for one cause, and guessed at TCP's timers after the heal. Connections were back in 0.4 s. There were four kinds, and none occurs without a fault:

| The handoff goes to a controller that | Took | Cause, and change |
|---|---|---|
| Has just returned | Up to 5.3 s | It waited for its grant at a replica that had returned with it. That had kept up with its neighbour in the dark, and so passed for current for 3 s more. A replica that was cut off is now behind until it has caught up |
| Is dark, and returns before the owner's node gives up | Up to 3.1 s | The wait began only after the early invitation's. It now counts from when the owner stopped |
| Goes dark just afterwards | Up to 2.4 s | That is a failover |
| Goes dark within about half a second of joining the cell | 4.7 s | It has a first trial of 4 s, which no sponsor can cut short. A shorter trial would evict healthy heirs whose first touch waits for a handshake |

The last kind is probably the 4.65 s above. Since those runs, a first permit names the supports that the session has for other cells. In the simulator, of 30 deaths in the first half second, 10 were then missed late, where 23 had been.
What remains is a death before any such touch has arrived: the cell cannot tell it from a slow way, and serves for 4 s. Sending the touch with the attach, and a renewal at once, would close most of that. It is not built.

### A leader's death

The election ended at 0.34 s, the winner's probe was answered at 0.42, and the waiting writes committed at 0.51. A vote now says where the voter's log ends, and stands for that answer.
The heartbeat beside the vote says so too, but may be from before a write that replaces the log's end; the vote is synced behind that. Nothing is sent twice, which had spoilt the first attempt.
What remains is the 0.22 s in which a leader that refuses connections may still be heard, the vote and the commit.

The dead site's own records wait for the TTL of 1.7 s from the last renewal, and then for one write. They did not gain, and miss 1.8 s unless the fault falls late in a renewal's period.

### A power cut

Fifteen nodes took 2.2 s: 0.75 to start and open their replicas, 0.55 for the recovery election, 0.1 for the seats, and 0.8 for five seconds' writes to cross cold connections.
A candidate no longer waits a tick for voters with proof when none has any, and pads its connections as it stands. We did not time the two apart.

The 5 s of the earlier runs were the test's: 60 nodes on three cores took 11 s, with a flat profile. Handshakes had a fifth, and opening and replaying the logs another.
