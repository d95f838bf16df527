// Package replica is one member of a Raft group, as a pure state machine: the caller passes in
// messages, time and disk completions, and supplies the network, the disk and the randomness.
//
// # Guarantees
//
// A command is answered only once a majority has synced it, and a query that is not marked stale
// is linearizable. Neither depends on a clock. Both hold through crashes, pauses, lost or reordered
// messages, and disks that come back empty or old, as long as no more than a minority of the
// voters is absent or has such a disk at once. Disks that go back to an earlier membership cannot
// revive it while one of the voters that ended it is absent, or has its log, its tombstone or the maps.
//
// # Coming back
//
// A replica whose disk is not proven current takes a new identity, which no membership names, so
// to Raft its former self has crashed for good. The leader adds it as a learner and swaps it in.
// When too few replicas have proof to elect a leader, they hold a recovery election instead (see recovery.go).
// Proof holds only until the site has run without it, here or on another machine (see package lineage).
// Should committed entries be lost all the same, their terms and fences are not used again (see vouch.go),
// and a replica that still has them stops (see forks.go). So does one whose state is found to differ (see comparison.go).
//
// # The witness
//
// One voter of six has no log and no state, and only says how far most of the others have come (see witness.go).
// A command is then on at least three disks.
//
// # What is saved
//
// The log and the identity are synced before any message that depends on them. The state machine
// reaches the disk later, in checkpoints, which lets it write a hot key once for many changes; a
// restart replays the log from the last checkpoint.
//
// # Parts
//
// This package drives Raft, runs the elections and takes the checkpoints. The rest is in the packages below it, which know
// nothing of it: detector, members, raftlog, replication, lineage and serving.
package replica
