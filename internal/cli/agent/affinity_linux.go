package agent

import "golang.org/x/sys/unix"

// allowedProcessors follows the process's affinity, which a cpuset narrows.
func allowedProcessors() func(number int) bool {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		allowed.Fill()
	}
	return allowed.IsSet
}
