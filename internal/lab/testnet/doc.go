// Package testnet is a wide-area network on one Linux machine: a network namespace for each
// region, joined by a router that delays, drops and partitions IP packets. The kernel's own TCP
// runs over it, so slow start, loss recovery and silent peers cost what they cost in the field.
//
// Links between regions have an MTU of 1500, and their delay is good to a millisecond each way.
// Inside a region there is no delay or loss, but for [Network.SeparateSites] and [Network.ImpairSite].
// Only that and [Network.LimitSite] limit bandwidth. Faults are silent:
// nobody gets a reset, an ICMP message or a failed send. TCP settings are those of the host.
//
// The router is a child process, so that the caller's scheduler and garbage collector cannot make
// packets late. It is the calling program started again, and this package's init takes it over.
//
// Namespaces have no names and only descriptors and processes hold them. The router and the
// programs started with [Network.Start] die with the caller, so even SIGKILL leaves nothing behind.
//
// Creating namespaces needs root; ask [Available].
package testnet
