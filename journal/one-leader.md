# One leader

## The problem

Many programs need only one leader across clusters. Behind client-go's election, a Kestrel lock failed over in 15 to 20 s. Trusting Kestrel's expiry gave 2 to 4 s,
but two leaders for 7 to 9 s after a cut, because client-go knows no doubt.

## Options

| Option | Verdict |
|---|---|
| Give the function the lease's own context | Doubt comes only 53 ms before an heir may start. A loop can stop in that time, but a manager with requests in flight cannot be trusted to |
| End the context early, with the default TTL | Stopping 0.5 s early would leave 0.95 to 1.15 s, so an outage of 1 s could depose a leader |
| **End it early, and add that time to the TTL** | Chosen. A leader bears the same outages as any owner, and a failover takes 0.5 s longer |

Go cannot stop a function. If one has not returned by the deadline, `Run` returns `ErrOverran` while it still runs, and the program must exit.
The library does not exit for it, since a process may have other duties.

## Figures

`go test ./client/leader -bench Cut`, on loopback, with a function that takes 0.4 s to stop: the next leader starts 2.39 s after the cut, and at most 2.43 s, with no overlap in 8 runs.

The example ran once against kube-apiserver 1.34.3, as two copies. The stamp went from fence 1 to 2 within 4 s of the leader's pause, and to 3 after the second's SIGTERM.
The paused copy stopped its manager as it woke. CI lints the example, and does not run it.
