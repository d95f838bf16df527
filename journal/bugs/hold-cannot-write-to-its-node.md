# An owner kept its record while writes beside its session could not reach the node

Fixed for `Client.Put`, also under `hold` on Linux. Other clients under `hold` cannot be told from a program that writes nothing, which must keep its record.

- **Found by** an independent model-run test (`cases/failover/hold-cannot-write-to-its-node`). The developers added `put-beside-session-cannot-write` and `hold-cannot-see-own-client`.
- **Showed:** the machine's link dropped large packets. A program under `hold` failed every `kestrel put`, and a queued controller had no grant after 60 s. Go's `Client.Put` beside a session did the same for 32 s.
- **Cause:** a Go session [judged its path](owner-cannot-write-to-its-node.md) by its own requests alone. Python counts all its client's writes.
- **Fix:** a session is told of other writes under its fences. `Client.Put` shares its connection, so the usual probe follows it. `kestrel put` tells `hold` through a Unix socket,
  and after a second without an answer the session sends an echo of that size, up to 2 KiB. One that is missed counts only once a failover is due. The cases take 10.4 and 7.0 s.
- **Cost:** at most one echo a second, while the program's writes are late. None for a program that is idle or answered in time. `Client.Put` looks through its client's sessions.
- **Failed attempts:** 2 KiB for any write [evicted small writers](echo-evicts-small-hold.md). Before that, the first missed echo counted. At 25% loss each way, a `hold` was then in doubt 9 times in 90 s, against none before.
  Now two were 11 times in 150 s, against 7 before. No lease was lost there, or with writes of 1 MB over 1 Mbit/s.
- **Later** the notice moved from `kestrel put` into `Client.Put`, so that a Go program's own client gives it. `hold-cannot-see-own-client` went from over 30 s to 9.9 s.
  Python's `Client.put` gives it too: `hold-cannot-see-http-writes` went from over 30 s to 10.3 s.
- **Left:** `hold` does not see writes over bare HTTP (`cases/failover/hold-cannot-see-bare-http-writes`), or any on macOS.
  By reading, if only the path to one node drops large packets, `hold` moves to another and keeps the record, while a `put` that lists only the first goes on failing.
  Puts just under the path's limit, of which some passed, took 20 and 26 s to fail over in one run. By reading, a `hold` does not hear of puts under another `hold` inside it.
- **Not tried:** an echo every few seconds. It would cost every holder traffic, and kill a program that writes little or nothing, as [the check of heirs](checked-heir-loses-own-leases.md) does.
- **Tests:** the cases, `TestAPutBesideTheSessionThatDoesNotReachTheNodeShowsAStall` and `TestAnotherProcessesUnansweredWriteShowsAStallIfLargePacketsDoNotCross` in `client`, which fail without the fix,
  and `TestAHolderHearsOnlyOfItsProgramsWritesUnderItsFence` in `internal/cli`.
