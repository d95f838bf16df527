# Keeping pages for a burst

## The problem

On [264 machines](a-quarter-of-the-fleet.md) a burst added 400 millicores to the Kestrel processes on a voter's machine, and 113 of those were page faults. A fresh page costs these virtual machines about 16 µs, since their hosts must supply it.
A voter used to touch up to 24 MB when it first missed an owner, unless it was short of time. The burst of 34,000 records takes several times that, and the voters that are last are those short of time.

## The options

| Option | Verdict |
|---|---|
| Touch more at the warning | Not built. It is the same work on the same full machine, half a second earlier |
| Collect during the burst | It [frees little](packets-of-the-calm.md#the-burst): the preloaded values and the log stay |
| Huge pages | [A block takes 5 ms](halving-the-calm.md#huge-pages), which is 10 µs a page |
| **Give a backup voter's heap room for its burst, and collect at the warning** | Chosen. The calm's garbage keeps the pages in use, so nothing has to touch them |

    kestrel drill region-dark --regions 3 --sites 5,4,4 --records 88000 --writes 2200 --value-bytes 200 --max-value-bytes 4096 --rest-limit 0 --warmup 35s --calm 5s --fault-for 7s

One run each, on two cores. The faults are those of all processes in the burst's three seconds, heirs and controllers included.

| | Page faults | Write gap p50 / p99, s | All nodes' memory | The largest follower's |
|---|---|---|---|---|
| Before | 171,000 | 2.90 / 3.78 | 1,804 MB | 202 MB |
| With the reserve | 111,000 | 2.96 / 3.43 | 2,675 MB | 330 MB |

**The price is half as much memory again,** for about a tenth of the burst's work. So only a voter outside its leader's region keeps one, of at most 192 MB and a sixteenth of its node's memory, and only if its cell is busy enough to fill that in a minute.
Where a fresh page is cheap, as on bare metal, the gain should be smaller. That was not measured.
