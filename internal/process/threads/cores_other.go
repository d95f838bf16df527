//go:build !linux

package threads

// cores takes the machine for idle, which leaves the process's own lateness to show that it is not.
type cores struct{}

func watchCores() *cores { return &cores{} }

func (*cores) close() {}

func (*cores) used() float64 { return 0 }
