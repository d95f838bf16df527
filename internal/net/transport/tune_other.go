//go:build !linux

package transport

import (
	"net"
)

// HasBBR is false on other systems, which serve for development and keep their defaults.
func HasBBR() bool { return false }

func tuneStream(int) {}

func setUnsentLimit(*net.TCPConn, int) {}

func restartBBR(*net.TCPConn) (done bool) { return true }
