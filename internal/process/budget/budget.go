// Package budget divides the machine's memory among a node's queues and caches, so that a node
// under any load refuses work before the kernel kills it.
package budget

import (
	"math"
	"os"
	"runtime/debug"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Share names one use of memory. It covers the whole node, however many replicas or clients it has.
type Share int

// The shares.
const (
	ClientWrites Share = iota // writes that this node has taken from its clients and not yet answered
	Lines                     // operations that have been read, and wait for the memory of ClientWrites
	CellWrites                // writes that this node's leaders have taken and not yet applied
	Reads                     // answers that clients have not read
	Watches                   // events on their way to watchers
	Search                    // reports and answers of host search
	Arriving                  // requests that are being received and decoded
	Transport                 // messages that wait for other nodes
	Inbox                     // messages that wait for the node's replicas
	Values                    // values that replicas read ahead of a failover
	Events                    // the latest changes, from which a watcher may start
	Log                       // the newest entries of the replicas' logs, with the values that no checkpoint has saved
	Store                     // the databases' caches and write buffers
	Keys                      // what replicas keep of each record: all but its value
)

const (
	mib = 1 << 20

	// heapPercent is where the collector starts to work harder. The rest is for what the Go runtime
	// does not count: the program's text, socket buffers and pages on their way to the disk.
	heapPercent = 70
	// assumedBytes stands in on a system that does not tell its memory.
	assumedBytes = 1024 * mib
)

// The percentages add up to no more than heapPercent. The collector's room is what the shares leave
// unused: few are busy at once, and one holder gets only two thirds of its share. Beyond its ceiling
// a share would buy no speed.
var shares = [...]struct{ percent, ceiling int64 }{
	ClientWrites: {4, 128 * mib},
	Lines:        {1, 32 * mib},
	CellWrites:   {4, 128 * mib},
	Reads:        {4, 128 * mib},
	Watches:      {2, 256 * mib},
	Search:       {3, 512 * mib},
	Arriving:     {4, 128 * mib},
	Transport:    {4, 256 * mib},
	Inbox:        {4, 256 * mib},
	Values:       {3, 256 * mib},
	Events:       {2, 256 * mib},
	Log:          {10, 1024 * mib},
	Store:        {5, 256 * mib},
	Keys:         {20, math.MaxInt64},
}

// Bytes is the size of a share on this machine.
func Bytes(share Share) int64 {
	return min(Memory()/100*shares[share].percent, shares[share].ceiling)
}

// Memory is what the node may use: the least of the machine's memory, its cgroup's limit and what
// GOMEMLIMIT implies. It is read once.
func Memory() int64 { return memory() }

var memory = sync.OnceValue(func() int64 {
	return least(memlimit.FromSystem, memlimit.FromCgroup, fromEnvironment)
})

func least(sources ...memlimit.Provider) int64 {
	limit := uint64(math.MaxInt64)
	for _, source := range sources {
		if bytes, err := source(); err == nil && bytes > 0 {
			limit = min(limit, bytes)
		}
	}
	if limit == math.MaxInt64 {
		return assumedBytes
	}
	return int64(limit)
}

func fromEnvironment() (uint64, error) {
	heap := debug.SetMemoryLimit(-1)
	if os.Getenv("GOMEMLIMIT") == "" || heap == math.MaxInt64 {
		return 0, memlimit.ErrNoLimit
	}
	return uint64(heap) / heapPercent * 100, nil
}

// LimitHeap tells the collector about Memory. A node calls it once, as it starts.
func LimitHeap() { debug.SetMemoryLimit(Memory() / 100 * heapPercent) }
