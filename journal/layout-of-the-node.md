# The layout of the node

## The problem

A review counted lines and imports. `node/gateway` was four jobs on one `Server` type, so the code of a list could reach a session's lock.
`control` imported `node/route` and `node/mapcache`, while `node` imported `control`. The protocol that decides whose a disk is guards
against lost writes, and yet half of it was methods of the goroutine that runs a replica. Only clusters of real processes could test that half.

## What moved

No behaviour was meant to change, and nothing was timed. Lines leave out tests.

| From | To | Lines | What it asks of the rest |
|---|---|---|---|
| `node/gateway`, 7,330 lines and now 4,395 | `node/reads` | 2,060 | The cluster's incarnation, a cell's public number, and when the node stops |
| | `node/standbys` | 774 | A list of members |
| | `node/invitations` | 256 | One callback, for an invitation that arrives |
| | `node/failure` | 124 | Nothing |
| `node/host`, 2,143 and now 1,842 | `core/probation` | 398 | Five questions about the log, and three calls on the disk |
| `net/socket`'s crowd and holds | `node/inflow` | | The client no longer compiles them |
| `node`'s wiring | `server` | | It alone imports both `node` and `control` |
| `node/route`, `mapcache` | `net` | | |
| `node/budget`, `threads`, `hugepages` | `process` | | |

The review expected that moving `route` and `mapcache` would part `control` from `node`. It did not: `route` imports `budget` and `threads`, so those went down too.

Probation's table tests cover 96% of its statements, without a process or a sleep. As a core it may not depend on a map's order, which showed one place that did: the list of
callers in a heartbeat. Peers only search that list, so it had done no harm. It is sorted now.

## What stayed, and why

- **A session's offers** (`gateway/offers.go`). Nine lines in four other files read or set an offer's fields, under the session's lock, as attachments
  end and homes move. A sketch of a type for them had about 15 methods for 160 lines, and hid nothing.
- **Choosing a successor, and accepting an invitation.** Both go through the node's sessions. Only the asking came out.
- **The tests of reads and plans that need a cluster.** They call the public API of real gateways and replicas, and share the gateway's harness.

## Two counts of heirs

The surveyor and `core/standby` each counted the members with room for a cell. They looked like one number, and are not. The surveyor's is over all of a pool's teams,
before it has noted what each member inherited. The core's is over one team's open seats, after that. So a member that has inherited all it offered is an heir only
to the first. Passing either on in place of the other would change plans. They now share the code, `standby.Supply`, and keep their inputs.

## Copies

A search for runs of six equal lines in `server`, `node`, `control`, `net` and `process` found lists of imports and constants, tables, and the setup of tests. Without imports, constants and tests,
and at four lines, it found 81 pairs. Those at the top of the list were checks of errors, the heads of loops and the fields of `Config` types. None was worth a function.
