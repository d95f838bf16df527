// Package raftlog is a replica's log: the synced entries that Raft reads, and the writes on their way to the disk.
//
// # Guarantees
//
// A [Writer] gives the disk its writes in the order in which they were made. What waits for a write runs only once
// that and all earlier ones are synced, in order too. So batching changes when a replica answers, and never what.
//
// A [Log] has no gaps. Entries that have left the memory stay readable while a follower awaits them and the disk
// keeps them. If the disk has dropped them all the same they count as compacted, and Raft sends a snapshot.
package raftlog
