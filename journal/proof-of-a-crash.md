# A crash is proved by a name that the kernel frees

## The problem

A controller's crash is the commonest failure, and took a whole TTL. Its node sees the connections close within a millisecond, but a proxy closes them too,
and a controller that still runs believes in its leases until their deadline. Ending its session early would make two believers.

## Options

| Proof | Verdict |
|---|---|
| A reset or an end of file | None: a proxy, a firewall or a restarted load balancer sends the same |
| A `pidfd` for the process that the client names, with its boot ID, namespace and start time | Fails between the containers of a pod, which share a network but no process IDs. A parent that forks and exits passes for a crash |
| A lock on a file | Needs a folder that both share, which is set-up |
| A connection to a listening Unix socket | Costs the node a descriptor and a goroutine for each controller, and the client a loop that accepts |
| **The abstract name of a Unix datagram socket** | Chosen |

The client binds a random name and never closes the socket. The node tries `connect` on it as the session opens, and again once the stream of renewals has broken.
Only a success followed by `ECONNREFUSED` counts. Neither side keeps a goroutine, and nothing is sent. A forked child inherits the socket, so the name lasts as long as any copy of the
controller's memory. `hold` gives the socket to its guard, which outlives the program.

The break only says when to look. It does not matter who caused it.

## What it assumes

- No process goes on believing after it has closed the socket. A Go program cannot close descriptors that it does not know without breaking its runtime.
- No other process believes on the controller's word. One that passes deadlines on sets `Delegates`. We could not make that automatic: the first call of `Deadline` would have had to wait for the node.
- A process that is checkpointed and killed has ended, as far as the kernel knows. So that needs `KESTREL_PRESENCE=off`.

Fences hold whatever happens to these.

## Figures

`kestrel drill controller-crash --records 5850`, in turn, on two cores of a busy machine. The controller holds 650 records, and a commit takes 90 ms.

| `KESTREL_PRESENCE` | Write gap at p99, s |
|---|---|
| `off` | 1.76, 1.81, 1.86 |
| `on` | 0.31, 0.37, 0.30 |

That is three commits: the session's end, the deal and the first write. One entry could end the session and deal, for a floor of 0.18 s.
Ten scattered controllers with 6,593 records in one process took 1.28 s on the same two cores, in one run.

## Tests that changed

About 90 cases kill a controller to stand for a dead machine, and most are about what happens while its TTL runs. With the proof they would have passed without reaching their bugs.
So `cases/run.py` turns presence off, and they test what they did before. `TestAnOperatorSeesWhatHappened` pauses its controllers in place of killing them, for the same reason.

The audit demanded that no lease is seen to be over before its last deadline. That now holds only until the actor exits or is killed. Every sampled belief is judged as before.
The benchmark of handoffs killed `hold` and then used its fence, so it was the first program that the change broke.
