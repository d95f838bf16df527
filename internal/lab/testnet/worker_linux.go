package testnet

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxReads bounds one round of reading, so that a flood cannot hold up packets that are due.
	maxReads = 256
	// flowSlots is the size of the table that keeps TCP in order under jitter. Connections that
	// share a slot are kept in order together, which does no harm.
	flowSlots = 4096
)

// worker carries all that one queue of one region sends.
type worker struct {
	region     int
	devices    []int // This worker's queue in each region.
	conditions *atomic.Pointer[conditions]

	start          time.Time
	flight         flight
	lastDue        [][flowSlots]int64 // By destination region.
	input, scratch [maxFrame]byte
	stats          Stats

	mu        sync.Mutex
	published Stats
}

func newWorker(region int, devices []int, c *atomic.Pointer[conditions]) *worker {
	return &worker{
		region:     region,
		devices:    devices,
		conditions: c,
		start:      time.Now(),
		flight:     flight{due: map[int64][]parcel{}},
		lastDue:    make([][flowSlots]int64, len(devices)),
	}
}

func (w *worker) snapshot() Stats {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.published
}

func (w *worker) now() time.Duration { return time.Since(w.start) }

func (w *worker) run() {
	for {
		reads := w.receive()
		w.deliverDue()
		w.mu.Lock()
		w.published = w.stats
		w.mu.Unlock()
		if reads < maxReads {
			w.wait(reads > 0)
		}
	}
}

// wait sleeps to the next tick while traffic flows, and otherwise until a packet comes or is due.
// An interrupted sleep only starts the next round early.
//
// While packets are in flight the worker's system calls are raw. Go would otherwise keep taking its
// processor away, and the thread that does so would wake 8,000 times a second, at the router's priority.
func (w *worker) wait(busy bool) {
	input := []unix.PollFd{{Fd: int32(w.devices[w.region]), Events: unix.POLLIN}}
	due, inFlight := w.flight.earliest()
	switch {
	case busy:
		pollRaw(nil, tick-w.now()%tick)
	case inFlight:
		pollRaw(input, max(time.Duration(due)*tick-w.now(), 0))
	default:
		_, _ = unix.Ppoll(input, nil, nil)
	}
}

func pollRaw(files []unix.PollFd, timeout time.Duration) {
	limit := unix.NsecToTimespec(int64(timeout))
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(unsafe.SliceData(files))), uintptr(len(files)), uintptr(unsafe.Pointer(&limit)), 0, 0, 0)
}

// transfer reads or writes one frame on a device, which never blocks.
func transfer(call uintptr, device int, data []byte) (int, error) {
	size, _, errno := unix.RawSyscall(call, uintptr(device), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}

func (w *worker) receive() (reads int) {
	for ; reads < maxReads; reads++ {
		size, err := transfer(unix.SYS_READ, w.devices[w.region], w.input[:])
		if errors.Is(err, unix.EAGAIN) {
			break
		}
		if err != nil {
			panic(fmt.Sprintf("testnet: read from region %d: %v", w.region, err))
		}
		if packet := frame(w.input[:size]); packet.isIPv4() {
			w.route(packet)
		}
	}
	return reads
}

func (w *worker) route(packet frame) {
	c := w.conditions.Load()
	to := endpoint{addr: packet.destination()}
	var known bool
	if to.region, known = regionOf(to.addr, len(w.devices)); !known {
		return
	}
	packets := int(packet.onWire().Packets)
	from := endpoint{w.region, packet.source()}
	if c.blocks(from, to) {
		w.stats.Cut += uint64(packets)
		return
	}
	due := w.dueTick(c, packet, to.region)
	if c.impairs(from, to) {
		w.routeImpaired(c, packet, from, to, due)
		return
	}

	// Each segment of a run takes its own chance of loss. Those between two losses go on together.
	first := 0
	for segment := 0; c.Loss > 0 && segment < packets; segment++ {
		if rand.Float64() >= c.Loss {
			continue
		}
		w.stats.Lost++
		if first < segment {
			w.launch(packet.copySegments(w.scratch[:], first, segment), to, due)
		}
		first = segment + 1
	}
	if first == 0 {
		w.launch(packet, to, due)
	} else if first < packets {
		w.launch(packet.copySegments(w.scratch[:], first, packets), to, due)
	}
}

// routeImpaired gives each segment of a run its own fate.
func (w *worker) routeImpaired(c *conditions, run frame, from, to endpoint, due int64) {
	segments := int(run.onWire().Packets)
	for segment := range segments {
		packet := run
		if segments > 1 {
			packet = run.copySegments(w.scratch[:], segment, segment+1)
		}
		delay, arrives := c.cross(from, to, packet.onWire().Bytes)
		if arrives && rand.Float64() >= c.Loss {
			w.launch(packet, to, due+int64(delay/tick))
		} else {
			w.stats.Lost++
		}
	}
}

func (w *worker) dueTick(c *conditions, packet frame, region int) int64 {
	// The packet waited up to a tick to be read, and rounding down takes up to a tick off.
	due := int64((w.now() + c.oneWay(w.region, region)) / tick)
	if c.Jitter > 0 && packet.isTCP() {
		last := &w.lastDue[region][packet.flow()%flowSlots]
		due = max(due, *last)
		*last = due
	}
	return due
}

func (w *worker) launch(packet frame, to endpoint, due int64) {
	if !w.flight.add(packet, to, due) {
		w.stats.Overflow += packet.onWire().Packets
	}
}

func (w *worker) deliverDue() {
	now := int64(w.now() / tick)
	for due, ok := w.flight.earliest(); ok && due <= now; due, ok = w.flight.earliest() {
		w.flight.land(due, func(packet frame, to endpoint) { w.deliver(packet, to, due) })
	}
}

func (w *worker) deliver(packet frame, to endpoint, due int64) {
	size := packet.onWire()
	if w.conditions.Load().down(to) {
		w.stats.Cut += size.Packets
		return
	}
	if _, err := transfer(unix.SYS_WRITE, w.devices[to.region], packet); err != nil {
		w.stats.Overflow += size.Packets
		return
	}
	if packet.isTCP() {
		w.stats.TCP.add(size)
		switch {
		case len(packet.ip()) == packet.tcpHeadersLength():
			w.stats.Acknowledgements++
		case size.Bytes < size.Packets*deviceMTU:
			w.stats.PartFilled++
		}
	} else if packet.isUDP() {
		w.stats.UDP.add(size)
	}
	late := w.now() - time.Duration(due)*tick
	w.stats.MaxLate = max(w.stats.MaxLate, late)
	if late > LateThreshold {
		w.stats.Late += size.Packets
	}
}
