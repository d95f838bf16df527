# What timing every operation found

The drills time writes and failovers through the Go library. `kestrel bench operations` times all the
rest, and its first run on loopback showed gaps that no test had, since every answer was right.

| Gap | Cause | Change | Before, after |
|---|---|---|---|
| A watch lagged | The nearest replica serves it, and a leader holds a bare commit index for 100 ms to save messages | A follower with a watcher says so in its pulse, and gets each commit at once | 97 ms, 2 ms |
| Python was eight times slower than any other library | A TLS handshake for each call, so that no stale connection could make an outcome unknown | Reuse a connection that worked within the last second, in the same process, and has not hung up | A get: 8 ms, 0.8 ms |
| A long list paid a quorum's round trip for each 1,000 records | Each page was a linearizable read | A page names its log index, and the next may come from any replica that has reached it | 100,000 keys at 80 ms: at least 8 s by arithmetic, 0.44 s measured |
| A list's caller and its cell took turns | Each page was asked for once the last had been consumed | The Go library reads one page ahead | The CLI, 100,000 values: 3.3 s, 2.0 s, one run each. No change for a caller that does no work |
| The CLI was slow with large values | It quoted each value for the text that `--json` discards | Quote when printing | 1 MiB: 160 ms, 68 ms, both on a busy machine |

Watches could have gone to the leader instead, which needs no new field. But then a far region's thousand
watchers would each pull every value across the wide area, where the nearest replica has it already.

A list never was a snapshot: each record is as it was at some moment of the call. A replica that has applied
the first page's index holds only such states, so that promise stands. One that has not is passed over for a
linearizable read. Larger pages would have helped lists of keys, but not of values.

Still slow: a list moves one page at a time, since each starts after the last one's key, and the replica reads each value from
Pebble by its key. Through JSON, large messages take two to three times as long. The CLI needs about 20 ms to start, of
which no package's initialisation takes even 1 ms.

## After the stream, credit and fair reads

We expected rounds of 24 ms to slow a lone writer. They did not, even at 80 ms. We ran 0.3.0 and the new build in turn, three times each, on
eight idle cores. Over the 90 lines of one caller, the new median was 0.62 to 1.25 times the old, and 0.92 in the middle.
A single run on a busy machine had shown gets three times as slow and watches twice. That was noise.

**One regression was real.** A connection with many gets was paced even with nobody to protect. Gets a second by 1,000 callers (500 in the first row):

| | 0.3.0 | New |
|---|---|---|
| Always paced; four busy cores | 15,635 | 4,737 |
| Paced only in company; four busy cores | 16,625, 14,567, 15,025 | 10,874, 9,658, 13,707 |
| The same, eight idle cores | 23,477, 25,571, 26,653 | 24,656, 28,071, 27,940 |
| In company, at 80 ms | 5,215, 8,262, 5,917 | 3,972, 4,176, 4,165 |

Company is any call by another connection within 5 s. Counting open sessions instead would pace a reader for ever beside an idle controller. The price is that a neighbour's first
call after a pause meets an unpaced crowd, as do other nodes' calls to a replica on the crowd's node. Neither was measured.

**Handoffs** had a p99 of 0.87, 1.30 and 0.88 s (0.3.0's manual: 0.83). The slow run's longest took 5.1 s, which fits three unanswered invitations 1.5 s apart. We did not find the cause.

### 650,000 records in one home

Seconds, in turn, on 12 idle cores:

| Step | 0.3.0 | `7d4d27f` | New, against 65,000 records |
|---|---|---|---|
| Fail over | 16.1, 16.8, 16.8 | 4.3, 4.7, 4.5 | 2.5 times |
| Restart the old leader | 2.0, 1.7, 1.8 | 2.2, 2.1, 2.0 | 3.7 |
| Move the home | 9.4, 9.2, 9.6 | **13.4, 13.8, 11.8** | 8.8 |
| Read back | 10.1, 9.9, 9.5 | 7.1, 7.2, 6.8 | 12.5 |
| Read back again | | 5.3, 6.3, 5.3 | 11 |

The failover's gain is that of [runs](scattering.md). The leader's restart, which was said to take 20 times as long, did not on this machine, even in 0.3.0. The first read-back
overlaps the old cell's purge and the new one's compactions. **The move has become slower**, and we did not find why. In both series a saturated cell ran on the other 20 cores and the same disk for part of
the time, and Kestrel's load there lasts longer than etcd's, which ran beside 0.3.0.

**Tried and removed: reusing a page's memory** (`f6328ca`). The collector was 40% of the replica that sent a failover's values, since each value is copied into three new allocations and each
collection visits every record. Reading runs into one reused buffer removed one of the three. With 200,000 records on four busy cores, in turn, a failover took 3.6, 3.7 and 3.4 s with it, and 3.1, 3.2
and 3.0 s without; a read-back took 3.5, 3.7 and 2.4 s against 4.2, 3.5 and 3.7. One earlier pair had shown 7.5 s against 16.3, but there every step had halved: the machine had changed. The figures above were taken with it in.
