# A full link stayed full

## How we knew

Four regions of 200 sites at the grown density ran on 28 machines, at `a0054728`. They served the calm. After the burst 3% of the writes were saved, for as long as we watched, and thousands of sessions were ended.
We had twice blamed processors. But a quarter of their time was idle, while **20 GB waited in the queues of the log's connections**, which delivered as many bytes as in the calm.

Raft repeats an unanswered probe, with up to 512 kB of entries, at every answer to a heartbeat. Our heartbeats are datagrams, so they pass the queue. After a refusal it also sends again all that was in flight,
and a deposed leader's appends stayed queued. The queue then hid the probes by which voters judge each other, so leaders changed, and each new one probed.

## The rule

A full link carries each entry once. Appends wait in the replica while 1 MB waits in the peer's connections, and there a repeat takes their place. A probe that is repeated leaves out the entries that are on their way. Pushes of grants wait in the same way, which we have not timed.

    kestrel drill region-dark --sites 5 --sites-per-cell 5 --controllers 10 --records 45000 --writes 2000 --value-bytes 200 --max-value-bytes 4096 --site-bandwidth B --fault-for 15s

| One run each, on a crowded machine | Before | After |
|---|---|---|
| 28 Mbit/s: the set-up, and its slowest 5 s | 66 s; 5 writes a second | 34 s; 1,302 |
| 40 Mbit/s: writes a second from 20 to 55 s after the return | 0 to 663 | 1,106 to 2,187 |
| Records wrongly moved by then; by 100 s | None; 2,978 | None; not run so long |

## What is left

Those loads leave a link almost no slack, so returned voters take minutes to catch up, and no run reached its verdict. Owners are still in doubt now and then, and leaders still give way.
A leader's credit never falls below 2.5 MB, and modest sessions pass it.

For 0.7.0 we ran the drill at 40 Mbit/s to its verdict, once with each build. Neither had a false failover or a late grant, and both recovered.
The plain build failed 13,387 writes of healthy owners. One that [keeps a leader behind full links](bugs/narrow-voters-evict-writer.md) failed 7,241, with three times the doubts.
