# The feed

In a model-run trial of 0.5.0, a watch could resume after 14 s and not after 18 s at one cell's load, since history was 12 MiB of a replica's memory. A rolling restart erased it: `adoption/upgrade-drops-watch-history`
got 0 of 10 writes. Fifty updates of a four-record chain showed 150 half-changed views, and a key space took 64 watches.

The aim was ten minutes away, through an upgrade, a home's move and a region's loss, for under 5% of the calm's cost and nothing in a failover. Ten minutes of one cell are 400 MB, thirty times its state.

## Where history lives

Only the last option was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| In the replicated state | Every compaction would rewrite it. A snapshot would grow from 13 MB to over 400 MB, and repair after a region's loss sends two for each cell. A home's move would stay frozen while its history was copied |
| Keep the Raft log | It has commands, not outcomes: a fenced write is in it, and a deal's grants are not. Reading it means replaying from an old checkpoint. Kept segments also cannot be reused |
| A second log, appended as entries apply | Work in the burst, and a second sync or else gaps after a power cut |
| **One file with each checkpoint** | |

The values of the log since the last checkpoint are in memory anyway, so until then an event costs 88 bytes. The store's goroutine encodes them, and syncs the file before the checkpoint.
After a crash, whatever no checkpoint covers is replayed, and so made again: there is no gap and no second protocol for recovery. Checkpoints already wait while a failover is near.

## Who has it

The first plan was to ask the cell's voters. But repair replaces a voter after 2.4 s, so one rolling upgrade can replace them all. New voters could copy the files, which is those 400 MB again, just after each fault.
Instead nothing is ever copied. The files belong to the node and outlive the replica, and the replicated state has two short lists: the cell's former voters, and the home's earlier cells.
A node asks the voters, and those that lack a change name where else to ask. The price is that history goes when all the sites that voted at that moment are wiped or retired.

Silence is not "too late". A reader is told that only if most voters have said no, and nobody who was busy has yet to answer.

## Only for homes that someone follows

History for all homes would double the bytes written in fleets that never read it, and deleted values would stay on every disk. So a home's first watch or feed turns it on, with one entry in the log.
It is never turned off. A lapse needs a clock or a count, and one long enough for a weekend's outage would save little: the budget bounds the disk.

## Snapshots without a snapshot

A replica has no old versions, so the pages of a large home are of different moments. Pinning a checkpoint, as a backup does, forces one, and cannot resume at another node.
After each page the feed therefore sends the changes since the page before, but only of the keys that it has sent. The consumer's keys are then all of one revision again. A position says exactly that much, so a snapshot resumes anywhere.

## The cursor

One opaque cursor for 3,000 homes is about 100 KB, too much for each batch. So a batch has its home's position, and the cursor is a map that any language can keep. A position has the cluster's incarnation,
and a checksum that covers the prefix: used with a wider prefix, it would silently skip the snapshot of the added keys.

## Cost

A watch has a waiting query for each home, so 64 homes would cost a round trip for nearly each write. A feed asks each cell for all its homes five times a second.

Four clusters of six nodes ran at once on the same two cores, each with 660 writes of 1 KiB a second to 13,000 records of one key space in one cell. The nodes of one took 0.26 cores together.
A first try compared clusters with each other, and showed nothing: two without any feed differed by 8%, which hid the effect. So each was compared with itself, before and after, relative to the two controls. Three spells of 45 s:

| | Before | After | Rise |
|---|---|---|---|
| History, and no consumer | +6.2, +6.4, +6.5% | +9.1, +6.6, +8.5% | 1.7% |
| History, and one consumer of all of it | +1.9, +2.6, +2.8% | +6.9, +6.0, +7.0% | 4.2% |

Each further consumer of everything should add about 2.5%, since feeds share nothing. In a burst a followed home's grant is appended to one more queue. Its consumers get nothing for 2 s from when the failover is near.

## Ten minutes away

One run on twelve sites, with the same load offered. While the consumer was away, every region was restarted, 8 of the 64 homes moved, all five voters of the cell were drained, and a region was killed.
The consumer then read 314,435 changes in 3.6 s, and each record's versions had no gap. A quarter of the offered writes had failed: for five minutes four other test clusters shared the two cores.

## Following a backup

`backup --follow` takes a cursor, then a backup, and then appends the feed from that cursor. A restore skips the changes up to each home's revision in the backup. The feed's own snapshot could not replace the backup, which also has regions, quotas and hosts.

The restore merges the two files into an ordinary backup, so nothing in the cluster knows of following. The merge is deterministic, because an interrupted restore is resumed by the file's hash.
A mark follows each sync. A bad frame with a mark behind it is therefore damage and is refused, where stopping at it would silently lose the rest.

One run on six sites at 660 writes a second lost a region, and then every node at once. In the restored cluster each home's newest write was from 0.05 to 0.49 s before that.
A second consumer that read nothing was connected throughout, and no write failed.
