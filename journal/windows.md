# Windows that fit the voters

## The problem

0.7.0's windows were shares of the sender's memory, and a failover's first writes had none. That held for cells of 13,000 records. At ten times the density, three cases failed:
[a burst was refused and sent again](bugs/dense-cell-fails-over-late.md), [a far voter fell minutes behind](bugs/far-voter-falls-behind.md), and
[one cell's operations waited for another's](bugs/storm-stalls-writes.md). A copy ran at 5 MB/s, and failback at 610 records a second.

## The rule

**A sender may have in flight what its receiver has lately got done, and never more than the receiver can hold.** The rest waits at its source, where it costs least.

| What flows | What was lately done | What can be held |
|---|---|---|
| First writes, from all heirs | What the cell commits in a round trip and 0.4 s. A burst starts at the most | The room of the fullest voter that a commit needs, in bytes, divided among the heirs' nodes |
| Other writes | As [before](standing-queues.md), and what a voter that a loss would need saves in about a second | The same room |
| A copy | Twice what came in the last round trip | The reader's inbox |
| Recalls | Those that were given up in the last 0.6 s, from 128 up | 4,096 for a cell |

A node needs its credit for first writes before its first answer, or each failover would take a round trip more. So the pages that bring its grants name an estimate, and the leader's answers correct it.
None of this needs a format: 0.7.0 ignores the fields, and without them the old limits apply.

It is one rule, but four pieces of code. The log's window to one follower is still a share of memory, since Raft's library fixes it at the start. That is 27 MB/s at 250 ms on a node of 256 MB.

## What each change gains

All runs had four cores of a busy machine, with a shared disk. The load always had the newest client library. Every run is listed, and each figure is one run.

The dense case has 133,334 records of 1 KiB and six heirs. These are write gaps at p99, in seconds.

| Build | Nodes of 280 MB | Of 1,400 MB |
|---|---|---|
| 0.7.0 | 31.7, with 586,715 failed first writes | |
| Lines at the node, and first writes outside the session's limit | | 8.6 |
| Credit for first writes | 10.0, with none | 7.6, 7.8, 7.4 |
| All of this page, and smaller records | 8.7, 9.1 | |

At 1,400 MB the cores were then half idle, and the far voter got 26 MB/s whatever its credit. `ss` showed each heir's window stuck at 25 packets. The case loads its records over paths of 10 ms, and then makes them 80.
Each restart of BBR takes the least round trip of the last five minutes, so it never learned of that. It now goes without restarts on such a path, but takes up to 14 s to recover, and the case waits 8.
So the next figures are from a variant whose paths never change, with ten heirs and 1,400 MB.

| Build | Write gap p99, s | The three voters' processor time, s |
|---|---|---|
| With credit | 5.4, 5.5, 5.8 | 7.5, 7.7, 8.4 |
| A burst borrows idle memory, and saves no checkpoint | 5.2, 4.8, 4.9 | 6.9, 5.7, 5.8 |
| Raft is given only headers (not kept) | 5.1, 4.8 | 7.2, 5.7 |

The times run to the next whole second after the last write, so the larger ones include part of the checkpoint that follows. The timers take 1.7 s, and the four cores are full for the rest.

| Other scenes | Before | After |
|---|---|---|
| `drill region-dark --regions 3 --sites 2,5,5 --records 48000 --writes 600 --value-bytes 4096 --site-bandwidth 100Mbit --fault-for 15s`: write gap and stall at p99. The builds differ in more than this page | 11.0 s; 3.9 s | 6.1 s; 1.1 s |
| The far voter's case: the first grant | 33 s and more, in the study | 9.2 s with the window, the hold-back and the new copy. 2.4 s with BBR's fix too, but the voter still needed a copy in the calm. 2.4 and 2.0 s with its log kept on disk |
| Creates a second through one node | 1,130 to 4,400, in the study | 6,400 each for two nodes of 1,400 MB, 4,000 at once |
| Failback of 40,000 records to two controllers | 1,220 a second, in the study | About 5,700, and 8,300 at the peak. Other writes took up to 0.67 s at p99 meanwhile |
| A wiped voter of 135 MB, 80 ms from its leader, is back | 29 s beside 500 writes a second, in the study | 12.4 s, since those writes have it paced. 5.6 s with none |

## Whom a leader waits for

With two, two and one voters in three regions, every voter is needed after the loss of some region. So "wait for those that a loss would need" and "never wait for one slow voter" conflict.
A voter holds writers back only while it is sound, not starved, syncs within 0.75 s, answers, and takes 2 MiB a second or more. That is a link that is full, and not a machine that is broken.
Light load and modest sessions never meet the limit. A voter that is far behind after an absence is paced for a minute as before, and counts only after that.

## Raft's entries

0.7.0 gave Raft a first write's header, and completed the entry in place afterwards. The library forbids that, so Raft now gets whole entries, and copies them.
In one profile that copy was 0.25 s of a leader's 2.0, nearly all of it page faults. `experiments/stubs.patch` avoids it within the rules: Raft keeps the headers, and the replica replaces them in each message that Raft hands back.
Neither the gap nor the voters' time showed a gain, and a missed header would stop a replica, so it was not kept.

## Not built

| Idea | Why not |
|---|---|
| Use frames' buffers again | A follower keeps them as its log. The leader's would spare what the headers did, and a mistake would corrupt writes unseen |
| Stop reading a connection while a replica's inbox is full | Cells share connections, so one would wait for another |
| A copy that goes on from another source | Two replicas' checkpoints differ, so it needs the log between them. A copy still starts again when its source dies |
| Fewer bare acknowledgements in the calm | As far as we know, Linux has no option that delays one for as long as a beat of 200 ms. The calm's packets were not counted |

## Wrong guesses

- We took the 26 MB/s for the log's memory, and then for losses on the delay line. It was BBR's stale round trip.
- The far voter's case passed before its voter kept up: the quicker copy alone brought the grant under 15 s. Only a trace of its lag showed the two other causes.
- We expected the copy in Raft to show in the gap.

## What is left

- A voter still spends about 14 µs on each record: a third on the deal and the writes, a quarter on reading values if it is near, and a fifth on receiving. On a busy machine only smaller cells shorten that.
- Every commit of a burst waits for the slowest heir's copies.
- A create's answer carries its value back.
- At a node, acquires for a cell wait behind that node's first writes to it.
