// Package hugeheap moves the dense parts of a process's memory to huge pages, in the background. A node then uses
// less processor time, but on a virtual machine the joining takes minutes to pay for itself. See journal/halving-the-calm.md.
package hugeheap
