// Package perprocess holds what a process has only one of.
//
// Tests on virtual time run a whole fleet in one program. They replace this file, so that each of
// their processes has values of its own: see package lab/virtual.
package perprocess

import "sync"

// Value returns a function that gives the process's value. The first call creates it.
func Value[T any](create func() T) func() T { return sync.OnceValue(create) }
