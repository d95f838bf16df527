//go:build !linux

package sidecar

import (
	"net"
	"time"
)

// process is never known here, so a dead program's records pass on at its deadline.
type process struct{}

func watchProcess(net.Conn, int) *process { return nil }

func (*process) awaitEnd(time.Duration) bool { return false }

func (*process) close() {}
