# A Python owner whose writes could not reach its node kept its records

- **Found by** the developers, while fixing [the same in Go](owner-cannot-write-to-its-node.md) (`cases/failover/python-cannot-write-to-its-node`).
- **Showed:** on a path that drops packets of over 1,000 bytes, renewals passed and nobody wrote the record.
- **Cause:** the client never told its node that its writes went unanswered.
- **Fix:** after 1 s without an answer to any write, a session sends a probe as large as the write, up to 16 KiB, which the node answers by itself. If that gets no answer in 2.4 s while renewals do,
  the renewals say `stalled`. The next owner wrote after 7.6 s.
- **Cost:** a new connection each second while a write waits. A failing `Client.put` counts for all sessions of that client. The probe has its own connection, so a write whose connection alone is dead
  waits for its timeout, and the next one takes another.
- **Tests:** `test_an_owner_whose_writes_do_not_arrive_is_replaced` and `test_a_write_that_is_only_slow_is_no_stall` in `python/test_faults.py`.
