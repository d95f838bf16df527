// Package probation finds out whose a replica's files are, and keeps the replica from doing harm until that is known.
//
// Release 0.3.0 stamped no files with their cluster. Two clusters' logs have the same terms and indexes, so Raft would take
// one for the other. A [Probation] stands between a replica and the network, and compares the contents of its log with
// what the other voters' heartbeats say of theirs.
//
// # Guarantees
//
// Until its files are borne out, the replica neither pledges nor stands. Until they are confirmed it takes no entries,
// dismisses nobody and tells nobody who votes. If its group does without them, its host sets them aside, and it catches up
// as an empty disk does.
//
// # Faults
//
// A minority of a group's disks may be foreign or empty, and any may be old. Messages may be lost. Where the logs
// settle nothing, the replica waits for an operator to vouch for a disk.
//
// # What is saved
//
// Only that the files are confirmed, and that before the replica's first pledge leaves or its first entry comes in. Files that
// the group has counted on must never be set aside after a restart.
package probation
