# A burst in a slow cell

## The problem

In [the grown fleet](new-layout-on-real-machines.md) the slowest cells wrote 1,000 to 2,000 records a second, and their commits took 3 s. Heirs were ended, and 20,779 writes of bystanders failed.
Asking for one record in a hundred doubled a burst's cost.

`experiments/burst-counts.patch` puts nearly all records in the lost region, slows the survivors of one cell, and logs each message, dial and first write.
That cell has 34,000 records of 1.3 kB, 150 heirs and five voters. Bystanders hold 3% of its records. Each figure is one run.

## What waits in front of touches

| Cause | Rule now |
|---|---|
| [Each heir got the whole budget for first writes](bugs/slow-cell-gives-each-heir-whole-budget.md) | The leader's credit stands, and all waiting streams share it |
| The budget never fell below 4 MB, which is 3 s of such a cell. It also fell to that whenever a commit took over 0.5 s, whatever the reason | It stays at 8 MB until commits take 2 s, or twice the quickest. It then falls with them, to 2 MB |
| A node sent nothing while a first write at the head of its queue had no credit, and first writes filled the ramp | Other leases' writes pass. A lease's later writes follow its first |
| The dealing window counted writes over two round trips, however long a commit took | It counts over two commits |
| [A starved leader passed over a voter that it needed](bugs/starved-leader-passes-over-needed-voter.md) | Only peers that are really heard make a voter spare |
| An heir earned no permit while its grants waited their turn at the voter, and after 3 s looked for another node | Pages for its node's other sessions excuse that |

On virtual time, with 0.04 of a core for each survivor:

| Build | Write gap p50 / p99, s | Bystanders' longest write, s |
|---|---|---|
| Before | 7.95 / 12.1 | 6.3 |
| The second, third and fourth rules, and the leader's credit | 7.13 / 10.9 | 2.7 |
| And the count of senders, and the fifth rule | 5.65 / 8.6 | 2.4 |

Those builds let first writes queue for 1.5 s, with 1 MB at least. With syncs of 0.6 s, a cell commits about 2 MB a second. The old build proposed to end all of its heirs, and the new one none.
But it then wrote only 0.7 MB of first writes a second, and took over 56 s where the old took 28 to 46. So the limits are now 2 s and 2 MB.
The last rule was found by reading, and only a unit test shows it.

Options that we did not build:

| Option | Why not |
|---|---|
| More patience in the register | A permit already outlasts a delay of 7 s, and more would break the 15 s. The delays were of the burst's own making |
| One budget of about 1 s for all cells | Where a busy machine adds a second to every commit, it would shrink for ever and cure nothing |
| A way into the log for touches alone | They would still wait for the same link, disk and loop |

## Wanted records

On virtual time, 128 surviving sites asked four cells for 520 records. These count from the fault until 3 s later:

| Build | Dials for requests | Padding, MB |
|---|---|---|
| Nothing is asked for | 125 | 0 |
| Before | 871 | 70 |
| A node prepares only for a failover that has not begun | 816 | 33 |
| **And it goes through an escort** | **151** | **0** |

Each asker dialled the nearest voter and then the leader. Its subscription and its gateway then each took it for a standby, and dialled and padded connections to the survivors.
In the grown fleet that is about 275 handshakes for each new leader, by arithmetic. The region's six hubs would need six connections from every node, and would relay for 60 sites each. An escort needs one, and relays for 32.

It costs each node one kept connection, and each wanted record about six relayed messages. **The wanted records' gap has not been measured on real machines since.** It cannot be under two commits of their cell.

## The burst's shape

Bytes are at their floor of four crossings, and a burst of 58,000 records took only 16,000 messages where commits are quick. Where they are slow, each deal is sent by itself.
With 280 heirs a run had three records, so each deal sent every heir a small page. Paced runs now have up to 64:

| Runs | Pages | Frames of first writes | Write gap p99 on virtual time, s | Nodes' core-seconds, on four real cores |
|---|---|---|---|---|
| 3 | 1,095 | 623 | 11.1 | 2.93, 3.57 |
| **Up to 64** | 559 | 458 | 10.3 | 3.22, 2.11 |
| And only 12 MB read ahead | | | | 2.54, 2.39 |

The real runs differ too much to show a gain. They come to 63 to 107 µs for each record, against a target of 40, and the profile is flat.
To read less ahead saves each near voter 32 MB of fresh pages, but scattered keys would then be read one by one as they are granted. That is `experiments/short-preload.patch`.

On 126 real machines, a voter's machine did 27% of its cores' work beyond the calm, and any other heir's 9%. So standbys now keep off the machines of the lost region's voters, and not only off their sites. That was not measured alone.

## Regions that swap

[That scene](second-audit-of-0.8.0.md#a-region-that-returns-as-another-is-lost) still misses the 15 s. In two runs on four cores:

| Step | Seconds |
|---|---|
| A returning voter copies 220 MB, and nothing commits | 12, 7.5 |
| The cell must serve for 4 s before it ends an owner whose permit has run out | 4.5, 4.4 |
| Two heirs take 132,000 records | 18 in the second run |

We tried to keep the log for an absent voter, up to three quarters of the state's size. The voter still took a copy, and we did not find out why. The burst alone takes those cores over 15 s.

## What is left

- **Pages have no bound in time.** With 20 Mbit/s for all of a survivor's traffic, they fill its link. The failover took over 56 s before, and the leader proposed to end 95 sessions.
  Since, it took 39 s and proposed to end one, and in another run 55 s and at least 30. A bound on all of a voter's pages would let a few slow heirs hold up the rest.
- An heir that is alone at its site has no other session whose pages could excuse its wait.
- Inherited records are written from 28 sites where their owners had five, so a cell's routine frames stay several times as many.
- With a witness, which had just become the default, that slow cell took 15.1 s on virtual time, where five voters took 10.6. Its heartbeats were the largest extra item.
- The manual's `slow-heir` took 3.2 s with six full voters before these changes, and 4.1 and 3.8 s with them and a witness. With five voters it took 3.7 s before and 3.5 s after, so the layout is the likely cause.
  Its `region-dark` took 5.7, 3.0 and 3.1 s, on a machine that was busy with other work. The first was not traced.
- The witness's run on virtual time took 15.4 s without standing aside, and 14.4 s without shedding subscribers either. So they gain nothing where all voters are slow. They stay for the case of one slow voter, which was not run.
- Heavy was not run, and the burst's other special cases were not switched off in turn.

## Wrong guesses

- We expected the register to need a new excuse for slow cells. Each eviction that we reproduced began with a queue that should not have been there.
- A narrow link on virtual time has no congestion control, and collapses with any build. Slow syncs make a better slow cell.
- The first rule against late preparing also kept an heir from preparing again after its subscription had moved, and over a third of its copies were not sent.
- We first blamed the subscriptions for all of the askers' padding. Half was the gateway's.
