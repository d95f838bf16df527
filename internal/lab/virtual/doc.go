// Package virtual runs whole programs, such as nodes and their clients, as sets of goroutines on virtual time.
// The clock moves only when all of them wait, so a test's figures do not depend on how busy its host is.
//
// A [Machine] has an address, a processor, a disk and a clock, and each can fail. A [Process] on it can be paused
// and killed: its goroutines then do not wake, whatever they wait for. A [Network] carries their datagrams and
// streams packet by packet, under the faults of package testnet.
//
// Files are real, and so is all of the programs' code. What is modelled:
//   - Computing takes no time, unless a machine is given a share of a core. Each wake of a goroutine then costs the same.
//   - A sync takes a fixed time. A power cut loses what was appended to a file since its last sync, but no change to a folder.
//   - A stream has slow start, a window, retransmission and a timeout, but not the kernel's congestion control.
//   - Memory has no limit.
//
// Runs differ, since Go chooses at random among events of one instant. Tests enter through package virtualtest.
package virtual
