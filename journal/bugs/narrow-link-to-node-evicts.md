# A large write on a narrow link to its node evicted its owner

- **Found by** the developers, who looked for [the node's mistake](large-write-evicts-site.md) in the Go client (`cases/failover/narrow-link-to-node-evicts`).
- **Showed:** over 1.5 Mbit/s, a write of 1 MB cost the session both its leases.
- **Cause:** the probe for a stall waits behind the write, and 2.4 s without its answer counted as one.
- **Fix:** a probe during which the kernel moved 64 KiB a second shows nothing, for as long as another leaves a failover its time. That is 8 s with the default TTL, and no time with one of over 8 s.
- **Cost:** an owner whose link is full, and gets no answer, is replaced up to 5 s later. A dialer that hides the socket gets no such time. Python's probe has a connection of its own.
- **The fix did nothing,** as the developers found when the case failed in 9 of 10 runs on busy cores: the library's own dialer hid the socket, so the count was always zero.
  The dialer now shows it, and the case passed 3 of 3 runs.
- **Tests:** the case, and `TestTheDefaultDialerShowsHowManyBytesHaveCrossed`, which failed before.
