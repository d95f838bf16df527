# Old reports, tried again

All were found by the developers, before this release. Each run below had three cores of a busy machine.

| Report | What we tried | Result |
|---|---|---|
| [Writers on a lossy link go 15 s without a saved write](impatient-writers.md#not-solved) | `go run ./audit -seed 11 -fleet 2,2,2 -bulk 24 -faults loss -overlap 1 -rounds 6`, twice | Every promise held. It once failed 2 runs of 8, so this does not show it gone |
| [A handoff leaves a record unwritten for 5 s](handoff.md#a-controller-that-does-not-answer) | `kestrel drill handoff --regions 5 --sites 6 --records 19500 --writes 1000`, three times; the report had 20 sites a region | The longest gap was 1.03 s. The three waits of 1.5 s that fitted it are no longer in the code |
| [No progress for 40 s after a move](client-leases.md) | `go test ./internal/acceptance -run Contention -contention-rounds 60`, once, beside other tests | It passed |

These admitted gaps were read again, and not run:

- A session can exceed its capacity when a silent cell returns. Its offer there cannot be withdrawn, and holding that room back would leave other cells' records without an heir.
- A recalled controller whose `Work` never returns keeps its lease. Ending it from the library would have two controllers act; a forced revoke is the operator's word for that.
- A closing session can be granted records for up to 5 s. It never believes them, and its close passes them on, so they are that much later.

We did not look at a waiter that splits a bundle, status's sample of keys, the simulator's thin margins, or a start of all controllers at once.
[Python's leases in a move](bug-python-loses-lease-in-move.md) now have a case.
