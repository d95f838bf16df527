package hugepages

import (
	"bytes"
	"context"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/shared/sleep"
)

const (
	pageBytes, blockBytes = 4 << 10, 2 << 20
	blockPages            = blockBytes / pageBytes
	// A block is joined once so many of its pages are resident. The rest become so too.
	densePages = blockPages / 2
	// The collector does not count those, so a process that has had over one part in memoryShare of its memory joins no more.
	memoryShare = 8
	// The blocks are looked at every period, if the process has had leastFaults page faults since the last look.
	period      = time.Second
	leastFaults = blockPages / 4
	// A block is copied as it is joined, and whoever touches it waits. That takes up to 5 ms on a virtual machine,
	// and gains little at once. So joining earns one part in timeShare of the time, and saves up at most mostAllowance.
	timeShare, mostAllowance = 1000, 40 * time.Millisecond
	// Each request interrupts all cores, even for a block that is joined already. So one is asked for only this often.
	askAgainAfter = time.Minute
)

// Keep joins pages until ctx ends, for a process that may use so much memory. It pauses while that is busy.
// It does nothing if the machine has huge pages turned off, or a kernel before 6.1.
func Keep(ctx context.Context, memory int64, busy func() bool) {
	if !available() {
		return
	}
	j := joiner{askedAt: map[uintptr]time.Time{}, allowance: mostAllowance}
	var faults int64
	for sleep.For(ctx, sleep.ToBeat(period)) {
		var usage unix.Rusage
		_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for a bad argument.
		if usage.Maxrss<<10 > memory/memoryShare {
			return
		}
		j.allowance = min(j.allowance+period/timeShare, mostAllowance)
		if j.allowance <= 0 || usage.Minflt-faults < leastFaults || busy() {
			continue
		}
		mappings, _ := os.ReadFile("/proc/self/maps")
		if j.join(blocksOf(string(mappings)), time.Now()) {
			faults = usage.Minflt
		}
	}
}

func available() bool {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && !bytes.Contains(setting, []byte("[never]")) && os.Getpagesize() == pageBytes && collapse(0, 0) == nil
}

type joiner struct {
	askedAt map[uintptr]time.Time
	// allowance is the processor time that it may yet use.
	allowance time.Duration
}

// join asks for those of some blocks that are dense, and reports whether it has had time for all.
func (j *joiner) join(blocks []uintptr, now time.Time) bool {
	maps.DeleteFunc(j.askedAt, func(_ uintptr, at time.Time) bool { return now.Sub(at) >= askAgainAfter })
	for _, block := range blocks {
		if _, asked := j.askedAt[block]; asked || residentPages(block) < densePages {
			continue
		}
		j.askedAt[block] = now
		began := processorTime()
		_ = collapse(block, blockBytes) // The kernel may have no huge page to spare.
		j.allowance -= processorTime() - began
		if j.allowance <= 0 {
			return false
		}
	}
	return true
}

func processorTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // It fails only for a bad argument.
	return time.Duration(used.Nano())
}

// blocksOf lists the whole blocks of the private mappings that can be written, given the text of /proc/self/maps.
// Those that every message needs come first: the runtime's own, which lie highest, and then the start of the heap.
func blocksOf(mappings string) (blocks []uintptr) {
	for _, line := range slices.Backward(strings.Split(mappings, "\n")) {
		addresses, rest, _ := strings.Cut(line, " ")
		access, _, _ := strings.Cut(rest, " ")
		if !strings.HasPrefix(access, "rw") || !strings.HasSuffix(access, "p") {
			continue
		}
		first, last, _ := strings.Cut(addresses, "-")
		start, _ := strconv.ParseUint(first, 16, 64)
		end, _ := strconv.ParseUint(last, 16, 64)
		for block := (start + blockBytes - 1) / blockBytes; block < end/blockBytes; block++ {
			blocks = append(blocks, uintptr(block*blockBytes))
		}
	}
	return blocks
}

func residentPages(block uintptr) (count int) {
	var pages [blockPages]byte
	_, _, _ = unix.Syscall(unix.SYS_MINCORE, block, blockBytes, uintptr(unsafe.Pointer(&pages)))
	for _, page := range pages {
		count += int(page & 1)
	}
	return count
}

// collapse changes no byte, so it does no harm to a mapping that has changed since it was listed.
func collapse(start, length uintptr) error {
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, length, unix.MADV_COLLAPSE); errno != 0 {
		return errno
	}
	return nil
}
