# Comparing the replicas' states

## The problem

Under 0.5.0 and 0.6.0 a voter could apply entries that were never committed. Release 0.7.0 stopped that, and added a running hash of the *entries* that a replica applies.
But that hash begins at format 7, so a state that already differed stayed so. With such a state planted at a cell's leader, on real processes, reads gave a value that was never written,
the leader handed out fences 1,000 above the followers' counter, and status was healthy.

## The design

An entry begins a comparison. Each replica hashes its state as of that entry, and tells the hash in its heartbeats. The leader logs the hash that most voters have, even if it has another itself.
A replica with another hash is *odd*. It answers nothing, has the cell raise its fences above its own, and hands over. Once the others have a majority without it, it is set aside like a forked replica.
`core/replica/comparison.go` has the steps, and [the manual](../docs/operations.md#replicas-that-differ) what operators see.

Only the chosen options were built. The others were rejected by reasoning, and have no figures.

| Question | Chosen | Rejected |
|---|---|---|
| How to fix one moment | A view of the disk, with the unsaved changes laid over it. The hash is a sum over keys, so no order is needed | A checkpoint at that very entry: none can start while another is being written, so applying would wait for the disk. A running hash of the table: each write would have to read the value that it replaces |
| Who hashes | The replica's own loop, in slices of 512 KiB, so the simulator runs the same code | A goroutine in the store, which the simulator would not cover |
| What to hash | What callers can see (`core/lease/essence.go`), and the membership | The saved bytes. Healthy replicas differ in those: 0.3.0 saved no sizes, and releases before 0.5.0 kept notices inside sessions. A list of fields to *leave out* would accuse a healthy replica whenever it missed one |
| Who is right | The majority | The leader, which is as likely to be odd as any other |
| With no majority | Nothing is deleted, and status says so | The largest camp, which may only be the copies of one odd leader |
| When | 10 to 20 s after format 8, and daily. A group that is new in format 8 skips the first | Only once, which would miss bad memory and later bugs |

## What it costs

Three nodes on three cores, 10 ms apart, with a cell of a million records of 512 B, and 1,000 writes of 1 KiB a second. One run, in which `finish-upgrade` began the comparison.

| | Before, 45 s | Until all three were found alike, 64 s | After, 45 s |
|---|---|---|---|
| A write at p50, p99 and worst, in ms | 17, 35, 82 | 17, 36, 75 | 17, 27, 97 |
| Failed writes and doubts | 0 | 0 | 0 |
| Cores of the leader and the two followers | 0.27, 0.18, 0.07 | 0.28, 0.19, 0.10 | 0.20, 0.12, 0.02 |

The first column still has the compactions that followed the loading. Against the last, a comparison takes about 5 s of a core at each replica, once a day.
A replica that is alike adds nothing to its heartbeats. No slice runs during a failover or on a strained node, and a hash that gets no time for a minute is given up.

## Tests

- With a comparison every 2 s, 1,500 random runs of the simulator made 10,380 comparisons and accused nobody. Without the `Save` before the hash, or without the changes of a checkpoint that is being written, 44 runs are enough to fail.
- One real fleet went from 0.3.0 through every release to this one, under load, with a crash before each upgrade and idle records from each. All 35 replicas were alike. That was one run, and is not a case: the old releases' bug could make it fail rightly.
- `cases/releases/odd-leader-answers-on` plants a difference at a real leader. It was set aside within 18 s of `finish-upgrade`.

## A mistake

At first an odd replica took no step while a failover needed its machine, like the rest of the comparison. But an odd leader answers nothing, so its cell stood still for as long. Now only the setting aside waits.

## What is left

- A difference only in bookkeeping, such as receipts, is found once it has changed something that callers see.
- If most voters have copied an odd leader, the one true replica is the odd one. Its files are kept.
- Answers that an odd replica has given cannot be taken back.
