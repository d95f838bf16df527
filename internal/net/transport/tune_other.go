//go:build !linux

package transport

import (
	"net"
	"time"
)

// HasBBR is false on other systems, which serve for development and keep their defaults.
func HasBBR() bool { return false }

func hasLargeBuffers() bool { return false }

func tuneStream(int) {}

func setUnsentLimit(*net.TCPConn, int) {}

func slowRetransmits(*net.TCPConn, time.Duration) {}

func awaitSent(*net.TCPConn) {}

func restartBBR(*net.TCPConn) (done bool) { return true }
