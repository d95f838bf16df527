package supervise

import (
	"fmt"
	"os"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pins are the threads that this one keeps stopped as a debugger does. Anyone's SIGCONT ends an ordinary stop, and a service
// manager sends one after each SIGTERM. A pinned thread answers only to SIGKILL, which it also gets if this process dies.
//
// All calls must come from one thread.
type pins map[int]bool

// pin passes over the threads that the kernel does not let this one trace.
func (p pins) pin(pid int) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, entry := range threads {
		thread, err := strconv.Atoi(entry.Name())
		if err == nil && !p[thread] && trace(unix.PTRACE_SEIZE, thread, unix.PTRACE_O_EXITKILL) {
			p[thread] = true
			trace(unix.PTRACE_INTERRUPT, thread, 0)
		}
	}
}

// unpin must be repeated while any are left: a thread that waits in the kernel cannot be let go before it has stopped.
func (p pins) unpin(meanwhile func()) {
	for thread := range p {
		meanwhile()
		if signal, stopped := interceptedSignal(thread); stopped {
			trace(unix.PTRACE_DETACH, thread, signal)
			delete(p, thread)
		} else if !trace(unix.PTRACE_INTERRUPT, thread, 0) {
			delete(p, thread)
		}
	}
}

// interceptedSignal is the one that a thread was about to get as it was pinned, or zero.
func interceptedSignal(thread int) (signal uintptr, stopped bool) {
	var info unix.Siginfo
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GETSIGINFO, uintptr(thread), 0, uintptr(unsafe.Pointer(&info)), 0, 0)
	if info.Code>>8 == unix.PTRACE_EVENT_STOP {
		return 0, true
	}
	return uintptr(info.Signo), errno == 0
}

func trace(request uintptr, thread int, data uintptr) (done bool) {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, request, uintptr(thread), 0, data, 0, 0)
	return errno == 0
}
