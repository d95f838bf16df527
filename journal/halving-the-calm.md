# Trying to halve the calm

## The problem

With [the write beat](write-beat.md) the reference's nodes used 15.2 cores, where 0.5.0's used 21. The aim is half. **It is not met, and this page is mostly the reason why.**

## The floor

These counts are for a second of the reference. The drill counts renewals and pulls, and the rest is arithmetic. A bare message takes 36 µs on these machines, both ends counted.

| | A second | Cores |
|---|---|---|
| Renewals between nodes | 26,000 | 0.9 |
| Search between nodes | 17,000 | 0.6 |
| Frames, touches, logs, heartbeats and maps | 17,000 | 0.6 |
| Messages of clients, at half the price | 25,000 | 0.5 |
| Writes, at the 65 µs that a saturated cell takes for each | 33,000 | 2.1 |
| All | | 4.7 |

The other ten cores are not instructions. To apply a write takes 1.3 µs in a loop over 130,000 records, and 5.8 µs in the reference. A thousand processes with 56 GB share the caches,
so each wake-up finds neither its data nor their address translations. In a profile of the whole machine no function of Kestrel's own has over 1.2%.

| Part of that profile, of `d028d2db` | Share of the nodes' time |
|---|---|
| Connections between nodes: sockets, TLS and decoding | 19% |
| Go's scheduler and monitor | 17% |
| Replicas' cores, and their disks | 15% and 5% |
| gRPC and the API | 12% |
| Search's core | 12% |
| Datagrams and renewals | 8% |
| Collection | 5% |

On 60 nodes, leaving out the queries saved 21%. Leaving out writes and hosts as well saved 47% of the rest. So idle sessions and cells are about two fifths.

## What each change gains

Each figure is two clusters of 60 nodes at the same moment on three cores of a busy machine, with the beat forced to 200 ms. They are millicores, without and with. Every pair
that ran to its end is listed, and 3% is noise. Those marked * shared a crowded disk, and the others had their data in memory.

| Kept | Nodes | Also |
|---|---|---|
| Dense memory moves to huge pages | 757 → 727; 787 → 731 | 1.4 MB more for a node with no replica |
| No wake-up for a timeout that was put off | 861 → 830 | |
| A connection's writer runs only while something waits | 874 → 864* | One stack less for each connection |
| The third sponsor answers once a second | Not timed alone | Datagrams between regions 1,469 → 1,228 |
| Voters read only the permits that are late or missed | Not timed alone | It was 2% of the reference's profile |
| The last four, with the program in huge pages | 680 → 662 | |
| Socket options are set without waking the monitor | Not timed alone | |

**By the profile those four were worth a tenth, and together they gained 3%.** On the reference, before huge pages, they gained nothing that we could measure:

| `drill calm`, in turn | 0.5.0 | `68f18bf8` |
|---|---|---|
| Nodes' cores | 21.4, 21.1, 21.7 | 15.3, 15.3, 14.2 |
| A node with no replica: mean % of a core; the largest, MB | 1.54, 1.57, 1.57; 54, 53, 49 | 1.15, 1.16, 1.10; 49, 50, 50 |
| Doubts | 337,350; 1,294,800; 1,300 | 0 |
| Verdict | Failed, failed, passed | Passed |

With the beat off, and no search, 60 nodes of 0.5.0 used 1,008 and the new ones 1,016. **So nearly all the gain is the beat's, and a machine with time to spare has none.**

We think that a miss which one function no longer takes mostly falls to the next.

### Huge pages

They are the one change that makes every miss cheaper. [An earlier trial](calm-cost.md) had found 4%.

| Way | Nodes | Why not |
|---|---|---|
| Join the heap and the program, before measuring | 755 → 682*; 759 → 676 | 10 to 13 MB more for each small node |
| Only the program | 723 → 704 | 5 MB more resident |
| Ask for them in advance, on a heap grown to 256 MB | 672 → 662 | Small heaps lose them again, and a fault may wait for compaction |
| Join the program and fuller blocks, for 10 ms in every 2 s | 864 → 830* | It hardly got past the program |
| Join blocks that are half resident, for up to 50 ms a second | 756 → 676 | 250 voters could take 12 cores at once |
| The same, for 20 ms a second | 836 → 820 | The voters were still at it |
| **For 40 ms, and then 1 ms a second** | Above | A voter takes minutes to get all its gain |

A block takes about 5 ms here, nearly all of it to clear the new page. We suppose that the host must first supply it.

### Timers

We had believed that adding a timer makes Go forget the old time of one that was reset. By the runtime's source it does not: that time is kept apart, until it has come.
A node with no replica woke four times a second for nothing. Now each timeout takes a new timer. This also led to [a beat that never ended](bugs/beat-never-ends.md).

### The third sponsor

Two answers confirm a renewal, so the third only wakes the node. It still gets every renewal, so withdrawals are as quick as before. To the model an answer that is not asked for is a lost one.

At first it was asked whenever the other two were late. With every message 400 ms late, that sent 1.10 times the calm's datagrams for 3 s. But while both are silent its answer confirms
nothing, so it is now asked only when exactly one is. That leaves 1.07, where the dearer calm before had 1.05. A renewal that is lost just before a blip could cost a doubt, so any loss has all three answer for a minute.

| Not kept | Nodes | Why not |
|---|---|---|
| Timers on the kernel's descriptors, which let the monitor sleep (`experiments/kernel-timers.patch`) | 706 → 701; 701 → 691 | 18% fewer wake-ups, and yet 1% |
| Profile-guided optimisation, once more | 895 → 883; 903 → 891 | |
| `GOGC=400` | 659 → 639 | 11 MB for a small node |
| Reading input only every 50 ms | Not built | Five hops of each write, and of a failover, would wait for it |
| Renewing half as often on a crowded machine | Not built | A blip of 1 s would cause doubts |

## What the older devices gain

All three stay.

| Without | Nodes | Cost |
|---|---|---|
| [One scheduler thread](threads.md) while a node is quiet | 722 → 861 | 19% |
| Socket calls that do not tell the scheduler | 637 → 712 | 12% |
| The second `exec`, for timer slack | 876 → 933 | 7% |

## Memory

A node with no replica among 60 has 40 MB resident, of which 30 are the program's file and 10 its own. In the reference one with no role has 43 MB, and search's members up to 50, with 300 descriptors.
Unmapping the file after the start would lower the figure and free nothing, so we did not.

## What is left

Half needs about a third fewer messages, and each kind now pays for a promise: renewals for blips, witnesses for search's ages, the beat's width for stalls.
