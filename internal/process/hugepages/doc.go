// Package hugepages moves the dense parts of a process's memory to huge pages.
//
// A node wakes for each message with no address translation cached, and on a virtual machine each takes several
// reads of memory. See journal/halving-the-calm.md.
//
// Pages are joined afterwards, and never asked for in advance. So no page fault waits for the kernel to compact memory.
package hugepages
