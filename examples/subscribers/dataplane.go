package main

import (
	"log/slog"
	"net/netip"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
)

// Dataplane is the equipment that carries a site's traffic.
type Dataplane interface {
	// Install steers a subscriber's traffic through a chain. Equipment that several controllers share
	// must ignore a fence lower than one that it has seen for the subscriber: see package fence.
	Install(id ID, address netip.Addr, fence client.Fence, chain []Hop) Flow
}

// Flow is an installed chain.
type Flow interface {
	// UsedBytes counts the traffic since Install, and stands still after Remove. Any goroutine may call it.
	UsedBytes() uint64
	Remove()
}

// simulator stands in for equipment. It logs its commands, and each subscriber uses a byte a microsecond.
type simulator struct{}

func (simulator) Install(id ID, address netip.Addr, fence client.Fence, chain []Hop) Flow {
	slog.Info("installed", "subscriber", id, "address", address, "fence", fence, "chain", chain)
	return &simulatedFlow{id: id, installed: time.Now()}
}

type simulatedFlow struct {
	id        ID
	installed time.Time
	removed   atomic.Pointer[time.Time]
}

func (f *simulatedFlow) UsedBytes() uint64 {
	if removed := f.removed.Load(); removed != nil {
		return uint64(removed.Sub(f.installed).Microseconds())
	}
	return uint64(time.Since(f.installed).Microseconds())
}

func (f *simulatedFlow) Remove() {
	f.removed.Store(new(time.Now()))
	slog.Info("removed", "subscriber", f.id)
}
