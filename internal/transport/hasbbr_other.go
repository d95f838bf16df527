//go:build !linux

package transport

// HasBBR reports whether the kernel lets this process select BBR for its sockets.
func HasBBR() bool { return false }
