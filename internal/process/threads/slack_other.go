//go:build !linux

package threads

// Relax does nothing: only Linux lets a process choose the slack of its timers.
func Relax() {}
