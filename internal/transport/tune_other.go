//go:build !linux

package transport

import "net"

// Other systems serve for development, and keep their defaults.

func tuneStream(int) (bbr bool) { return false }

func setUnsentLimit(*net.TCPConn, bool) {}
