// Package lease is the state machine of a cell: its homes, records, sessions, leases and fences.
//
// # Guarantees
//
// A record's owner, fence and value change in one order, that of the log, and a write's fence is
// compared when the write is applied. Every grant takes the next number of the cell's counter,
// which a moving home carries along, so a record's fences rise across deletes and moves. An
// operation applies at most once however often it is sent. Nothing here reads a clock: the log
// says when a session has expired. A grant is provisional until it is accepted, and one that is
// rejected puts back the pool, label, origin and lot that it overwrote.
//
// # What is saved
//
// Everything but the recent events for watchers. Values live only in the table, so they need not
// fit in memory; the rest of each record is also indexed in memory.
package lease
