package hugeheap

import (
	"bytes"
	"context"
	"os"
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
	densePages = blockPages * 3 / 4
	// The collector does not count those, so a process that has more than one part in roomShare of its memory joins none.
	roomShare = 4
	// The blocks are looked at every period, if the process has had leastFaults page faults since the last look.
	period      = 2 * time.Second
	leastFaults = blockPages / 4
	// A block is copied as it is joined, and whoever touches it waits. A look ends after this much processor time.
	longestLook = 10 * time.Millisecond
)

// Keep joins pages until ctx ends, for a process that may use so much memory. It pauses while that is busy.
// It does nothing if the machine has huge pages turned off, or a kernel before 6.1.
func Keep(ctx context.Context, memory int64, busy func() bool) {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if err != nil || bytes.Contains(setting, []byte("[never]")) || os.Getpagesize() != pageBytes || collapse(0, 0) != nil {
		return
	}
	var lookedAt int64
	var from uintptr
	for sleep.For(ctx, sleep.ToBeat(period)) {
		var usage unix.Rusage
		_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for a bad argument.
		if usage.Maxrss<<10 > memory/roomShare {
			return
		}
		if faults := usage.Minflt; faults-lookedAt >= leastFaults && !busy() {
			from = joinDense(from)
			if from == 0 {
				lookedAt = faults
			}
		}
	}
}

// joinDense begins at an address, and returns where to go on, or zero if it has had time for all blocks.
func joinDense(from uintptr) uintptr {
	mappings, _ := os.ReadFile("/proc/self/maps")
	began := processorTime()
	for _, block := range blocksOf(string(mappings)) {
		if block < from || residentPages(block) < densePages {
			continue
		}
		_ = collapse(block, blockBytes) // The kernel may have no huge page to spare.
		if processorTime()-began > longestLook {
			return block + blockBytes
		}
	}
	return 0
}

func processorTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // It fails only for a bad argument.
	return time.Duration(used.Nano())
}

// blocksOf lists the whole blocks of the private mappings that can be read, given the text of /proc/self/maps.
func blocksOf(mappings string) (blocks []uintptr) {
	for line := range strings.Lines(mappings) {
		addresses, rest, _ := strings.Cut(line, " ")
		access, _, _ := strings.Cut(rest, " ")
		if !strings.HasPrefix(access, "r") || !strings.HasSuffix(access, "p") {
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

// residentPages counts a file's pages if they are in the page cache.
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
