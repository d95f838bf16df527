# A cluster inside a user's test

## The problem

A controller's hardest code runs when a lease is doubted, lost or inherited, and its author had no way to cause any of these.

## What runs

| Option | Verdict |
|---|---|
| A fake node | Not built: it would be a second implementation, and a controller could pass against it alone |
| The `kestrel` program, as the project's own tests do | Not built: a user's test would have to find or build it |
| Three real nodes in the test's process | Kept. Twelve starts on three cores took 1.01 to 1.70 s, with or without a key space; six more on a busy machine, up to 3.2 s |

Clients need certificates there, because a pool whose heirs' prefixes are too narrow is the mistake that a test should catch.
The node's limit on Go's heap moved to its command, so that a test keeps its own.

## Causing doubt

To stop the controller's node does nothing, since a session renews through a neighbour. To cut the controller off causes doubt, but
the lease is lost a thirty-second of the TTL later, so a test would race. Holding up only what the node *sends* separates the two:
renewals arrive and confirmations do not. That lasts only while the session has nowhere to move, which is why each region has one site.

## The Go version

`go.mod` asked for 1.26.8, and an importer's `go` line had to follow. Lowering it was not enough: the generator of our encoders asks for
1.26.4. Its run-time helpers are identical in the older version that gRPC requires, so the module takes that, and the generator has
`proto/tools.mod`. The generated code did not change.
