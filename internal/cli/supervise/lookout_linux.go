package supervise

import (
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	lookouts      = 4
	lookoutPeriod = 50 * time.Millisecond
)

// postLookouts calls look again and again, for as long as this process lives, from threads that depend as little as they can on
// each other and on the rest. A crowded host takes a virtual machine's processors away one by one, for a second and more, with
// whatever thread is on them. So each lookout keeps to a processor of its own, and sleeps in the kernel, not by Go's shared timers.
func postLookouts(look func(own pins)) {
	var allowed unix.CPUSet
	// A filter of system calls may kill a process that chooses its processors.
	if filtered, _ := unix.PrctlRetInt(unix.PR_GET_SECCOMP, 0, 0, 0, 0); filtered <= 0 {
		_ = unix.SchedGetaffinity(0, &allowed)
	}
	var processors []int
	for cpu := 0; len(processors) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			processors = append(processors, cpu)
		}
	}
	// A thread that is held up also keeps one of Go's places to run.
	runtime.GOMAXPROCS(2 * lookouts)
	order := rand.Perm(len(processors))
	for i := range lookouts {
		go func() {
			runtime.LockOSThread()
			if i < len(order) {
				var own unix.CPUSet
				own.Set(processors[order[i]])
				// If that is not allowed, it runs anywhere.
				_ = unix.SchedSetaffinity(0, &own)
			}
			pinned := pins{}
			for period := unix.NsecToTimespec(lookoutPeriod.Nanoseconds()); ; look(pinned) {
				_ = unix.Nanosleep(&period, nil)
			}
		}()
	}
}
