//go:build !linux

package supervise

import (
	"os"
	"os/exec"
)

func executable() (string, error) { return os.Executable() }

// adoptOrphans has no means outside Linux. There an orphan is found only by its process group.
func adoptOrphans() {}

func childFinder() func(parent int) []int { return scanProcesses() }

// startTied has no means outside Linux to end the program when this process dies.
func startTied(command *exec.Cmd) error { return command.Start() }
