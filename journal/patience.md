# Patience: learning from false alarms

## The problem

After [the first fix for neighbours](neighbour-renewals.md#the-remedy-that-evicted) the reference drill still lost records, and 128 machines had evicted up to 350,000 leases.
We took it for a matter of a few slow nodes. Then we let the reference's shape run on: 550 nodes on 16 cores, with every message counted by kind and every report explained.

It was a collapse. Five seconds after traffic began, most leases were in doubt. A minute later no write passed at all, and every core was still full.

| Messages a second, 500 nodes | Before traffic | Collapsed |
|---|---|---|
| Renewals to collectors and relays | 2,700 | 6,000 |
| Digests through relays | 6,500 | 6,500 |
| Digests straight from sites | 0 | 10,000 |
| Pings (550 nodes) | 400 | 11,000 |
| Handshakes, counted at both ends | 500 | 3,500 to 5,700 |
| Guests opened | 0 | 300 |
| Sessions that moved | 0 | 25 |
| Elections | 0 | 4 |

Six different parts judge silence: the client, the site, the collector, the caller, the follower and the voter. Each has a remedy for a death, and each remedy is work.
On a full machine all six fired all the time. The worst chain ran through guests. A guest's node assumed that the session held leases in all its 50 cells, so it renewed with each
directly in turn, and needed keys for 250 voters. A guest that was 600 ms late was dropped for the next, which began again.

## Options

| Option | Verdict |
|---|---|
| Longer timeouts | They are the write gap |
| Only the voter's own lateness, as before | Blind at the onset. The first evictions came within a second of the first late renewal, from voters that were on time |
| Renewals in a process of their own | It helps against the node's own goroutines. Here the kernel was the queue |
| Heartbeats from a goroutine of their own | Replicas woke over 300 ms late 395 times, and were stopped that long *within* a cycle 4,384 times. We read that as the whole process waiting for a core, and did not build it |
| Ask the peer's kernel whether it is there | A frozen process would pass for a slow one |
| A budget for each remedy | Used for the two that a blip needs, and for direct renewals |
| **A silence that ends by itself makes its judge wait longer, and that fades** | Chosen |

It is the idea of an accrual failure detector, with one difference: the judge learns from its whole population, so the first session that stumbles protects all the others.

## Keeping the write gap

Patience must not delay the one failover that matters most. So it applies only while there is evidence that the suspect's *region* is there.
A voter gives a silent session up to 6 s as long as any digest comes from its region. A follower waits for a slow leader only while it hears the leader's neighbour.
A region that falls silent as a whole gets patience only from many long stumbles of its own.

A session that holds nothing has that patience even then. Four reports in five were of standbys, and each expiry cost an attachment, a subscription and often a handshake.
At first it had 6 s in a calm too, and the figures below are of that. But a handoff could then go to a controller that had been dead for so long.

## What each step gained

One run each, on a noisy host. 550 nodes on 16 cores are offered 18,150 writes a second, and a tenth more than the reference's density.

| Step, with those above it | Writes a second | Records wrongly moved | Renewal datagrams a second |
|---|---|---|---|
| None | 800 to 3,200, falling | 5,928 | 30,000 |
| Patient voters, clients and callers. Guests never go direct, and direct renewals back off | 6,700 to 14,400 | 520, rising | 36,000 |
| Patient followers. Quiet subscriptions and answered pings are in no hurry | 16,000 to 23,000 | 0 | 40,000 to 58,000 |
| No turning from one slow relay to another, and a ration of hurried digests | 17,300 to 19,700 | 780 | 24,000 |
| A silent relay is excused for 0.4 s at most, and regions earn patience (500 nodes, 16,500 writes) | 14,400 to 18,800 | 0 | 26,000 |

The second row bundles four changes that we did not measure apart. The fourth shows the price of thrift: with no stand-in, one starved relay silenced its region for 1.3 s.
The calm has about 19,000 datagrams.

## The fleet's shape

Eight regions with reads and handoffs, on too few cores, collapsed again and showed three more causes.

- **No read was ever answered once a quorum took over 0.7 s.** Each retry forgot the read index before it. Half of all queries came back refused, and were sent again. This is also in 0.3.0.
  With the fix, 336 nodes on 12 cores saved 8,000 to 13,900 of 11,000 writes a second. The run before it had given up on up to a quarter of its reads.
- **A far region with one session at a cell looked dark whenever that session was late.** These are likely the single records that 1,000 machines lost, always just after a handoff.
  It now takes five sessions to speak for a region. We could not check it on those machines.
- **Sessions that were heard, and unproven for 10 s, were replaced by heirs that did no better.** A voter that runs late now keeps them while most sessions elsewhere are unproven too.

With 16 cores that shape passes: 320 nodes, a gap of 2.75 s, and no false failover. With 12 it keeps its throughput, but half of the leases are in doubt, and a few owners with silences of 5 to 10 s are still evicted.

## What the independent check broke

Patience spends the same 15 s that promise 3 has, and the check found where the sum was too large.

| Found | Cause | Now |
|---|---|---|
| Two deaf sites kept their leases for ever, beside stuttering voters | "Most sessions" was first one in sixteen, so they excused each other | Over half, and at least five |
| 16.7 s at 90% loss | A lossy leader earned patience, and so did gaps that the voter's own distrust had made | Heartbeats are numbered: a slow leader loses none. Unproven sessions get 7 s at most |
| 16.0 s with a TTL of 10 s and 5 s of delay | Renewals from before the fault arrived proven, and restarted the TTL | After so long a gap a session must stay proven for 1.2 s |
| 15.06 s with that TTL at 97% loss | The site's 3 s of waiting came on top | A long TTL gets 0.7 s. Not cured: another run took 16.6 s, as a rare answer kept proving it |
| Records went back to a deaf owner a second after its failover | A new attachment counted as alive | Failback waits for 1.5 s of proven renewals |

We looked for a rule that evicts at 70% loss one way, where an owner gets a write through every few seconds. By round trips that is 70% against 51% for a loss of 30% each way, which should evict nobody.
A window short enough for the 15 s cannot tell the two apart, so we left it.

## The reference

All on 32 cores that the load fills. The first two sets alternated with 0.3.0. "Withheld" is the time for which the host kept the machine's processors waiting, over the time that they ran.

| Build | Withheld | Write gap p99, s | False failovers | Doubts | Also |
|---|---|---|---|---|---|
| 0.3.0 | 3.5% | 12.9 | 10,064 | 543,000 | |
| `e40e717` | 1% | About 8.7 | None seen | | Stopped before its check |
| 0.3.0 | 0% | 5.77 | 5,200 | 117,000 | Search flagged |
| `e40e717` | 0% | 2.90 | 0 | 10,483,000 | Search flagged |
| 0.3.0 | 0% | 4.50 | 0 | 80,000 | Passed |
| `e40e717` | 0% | 3.32 | 0 | 3,734,000 | Passed |
| 0.3.0 | 22% | 15.4 | 112,336 | 1,452,000 | |
| `b2448ff` | 20% | About 13 | Not counted | | Stopped before its check |
| 0.3.0 | 46%, 29% | None | | | One lost records in its set-up, and in the other a node died |
| `b2448ff` | 20% | 8.18 | 5,424 | 9,749,000 | 50 violations, whose kind we did not keep. A third run ended at once, with no output |
| `d38e5c7` | 9% | About 11.5 | About 11,000 | | Stopped before its check |
| `d38e5c7` | 1% | 5.04 | 4,550 | 5,844,000 | |
| `d38e5c7` | 0% | 5.49 | 0 | 14,904,000 | 150 hosts missing from unflagged answers |

The collapse is gone, and the target is still missed. The calm needs about 23 cores for the nodes, 4 for the load and more for the test network, so there is nothing left for the burst.
The scheduler then holds each leader and relay to a thousandth of the machine, and a confirmation passes six such processes. That is why doubts are up to a hundred times 0.3.0's, whose cells are fewer.

The last build did worse than the first. In its two checked runs the slowest cell's detection took 3.2 s, against 1.5 and 1.8: the calm's stumbles had bought the dark region patience.
We do not know whether the commits between them or the day made that difference, since the two did not alternate. Those commits also lowered the limit on unproven sessions from 10 to 7 s, for the sake of promise 3.

The missing hosts are a broken promise, and we have not found the cause. The count is three sites' worth, and the two that were printed are of the asker's own site. Our guess is that their reports, which give up after 2 s, did not reach the node for
15 s. It then takes a host to be off, unless its own strain is at the top of the scale. The 50 violations are one site's worth too. Overloaded runs of 600 nodes showed none.

With 525 nodes on 12 cores, which is 40% more than fits, the dark region's records did not all move within 15 s. Throughput fell to a quarter after the region's return and took 90 s to recover, and then owners were evicted at 1,500 records a second.
