//go:build !linux

package supervise

import "syscall"

// dieWithParent has no means outside Linux. There only the fence stops an orphaned program.
func dieWithParent(*syscall.SysProcAttr) {}
