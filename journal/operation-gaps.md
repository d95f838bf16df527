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
