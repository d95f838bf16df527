package virtual

// Package virtualtest replaces this file with one that uses its runtime. This one is for the compiler and the linters.

// Available says that this program was built by package virtualtest.
const Available = false

type goroutines struct{ Kernel any }

func (*goroutines) Allow(int64)    {}
func (*goroutines) StepDate(int64) {}
func (*goroutines) Wakes() int64   { return 0 }

func enter(*goroutines) (left *goroutines) { return nil }

func currentKernel() any { return nil }
