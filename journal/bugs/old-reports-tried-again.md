# Old reports, tried again

All were found by the developers, before this release. Each run below had three cores of a busy machine.

| Report | What we tried | Result |
|---|---|---|
| [Writers on a lossy link go 15 s without a saved write](../impatient-writers.md#not-solved) | `go run ./audit -seed 11 -fleet 2,2,2 -bulk 24 -faults loss -overlap 1 -rounds 6`, twice | Every promise held. It once failed 2 runs of 8, so this does not show it gone |
| [A handoff leaves a record unwritten for 5 s](../handoff.md#a-controller-that-does-not-answer) | `kestrel drill handoff --regions 5 --sites 6 --records 19500 --writes 1000`, three times; the report had 20 sites a region | The longest gap was 1.03 s. The three waits of 1.5 s that fitted it are no longer in the code |
| [No progress for 40 s after a move](../client-leases.md) | `go test ./internal/acceptance -run Contention -contention-rounds 60`, once, beside other tests | It passed |

These admitted gaps were read again, and not run:

- A session can exceed its capacity when a silent cell returns. Its offer there cannot be withdrawn, and holding that room back would leave other cells' records without an heir.
- A recalled controller whose `Work` never returns keeps its lease. Ending it from the library would have two controllers act; a forced revoke is the operator's word for that.
- A closing session can be granted records for up to 5 s. It never believes them, and its close passes them on, so they are that much later.

These were run later, once each:

| Gap | What we tried | Result |
|---|---|---|
| Status judges heirs by a sample of keys | `cases/moves/status-overlooks-large-bundle` | **It shows.** Status said that heirs stood by for 22 records, and 20 found none. The sample is an owner's first and last grant in a cell, so our first try, with the bundle in the middle by key, did not show it |
| [A waiter splits a bundle](../whole-records.md) | `cases/moves/waiter-splits-bundle` | **It shows,** as the manual says. A `TryAcquire` of an orphan was not run |
| [Status overlooks a slow, cut-off site](../waiting-for-the-silent.md) | Nine sites. One voter was cut from all but the node that we asked, and its packets to that one took 900 ms | It did not show: the site was counted as up. That node had replicas in common with it, and so could hear it; one without was not tried |
| [The simulator's thin margins](../simulator.md) | Seeds 5328453 and 5372857; then `-seed 5328000 -seeds 600 -slow 10s` | The first took 1.35 s and the second had no wait, but a seed no longer tells the story that it did. No grant of the sweep took over 10 s |
| All controllers start at once | `cases/moves/controllers-start-at-once`: 300 controllers on six nodes | 3,000 grants in 1.4 s, with no failed call, doubt or loss. It says nothing of a large fleet |

We attempted no fix for the two that show. An exact status needs each census to walk a cell's records or bundles in the loop that applies its writes, or a count for each owner
that is kept up as they change. To keep the waiter's bundle whole, either the queue would have to give way to the pool, or a controller be given records that it did not ask for.

[Python's leases in a move](python-loses-lease-in-move.md) are fixed.
