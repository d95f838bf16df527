//go:build linux

package main

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"sync"

	"example.com/kestrel/client"
)

// A value starts with its own version, so an heir that goes on from a stale one is caught.
const headerBytes = 8

func (t *trial) value(version uint64) []byte {
	value := make([]byte, t.valueBytes)
	_, _ = rand.Read(value) // It never fails.
	binary.BigEndian.PutUint64(value, version)
	return value
}

// heir stands by for one home.
type heir struct {
	*trial
	client *client.Client

	mu   sync.Mutex
	kept map[string]client.Record
}

// follow keeps the copies current. It must have started before the home's first write.
func (h *heir) follow(ctx context.Context, home string, started chan<- struct{}) {
	for change, err := range h.client.Watch(ctx, home+"/", client.Now) {
		switch {
		case err != nil:
			h.end(fmt.Errorf("watch %s: %w", home, err))
		case change.Kind == client.Started:
			close(started)
		case change.Kind == client.Written:
			h.mu.Lock()
			h.kept[change.Record.Key] = change.Record
			h.mu.Unlock()
			h.copiedBytes.Add(int64(len(change.Record.Value)))
		}
	}
}

// inherit finds the value that the grant's version names, and writes the next.
func (h *heir) inherit(ctx context.Context, lease *client.Lease) {
	value, version := lease.Value()
	if !h.copies {
		h.takeOver(lease, value, version)
		return
	}
	h.mu.Lock()
	kept := h.kept[lease.Key()]
	h.mu.Unlock()
	if kept.Version == version {
		h.takeOver(lease, kept.Value, version)
		return
	}
	h.stale.Add(1)
	go func() {
		record, err := h.client.Get(ctx, lease.Key())
		if err != nil {
			h.end(err)
			return
		}
		h.takeOver(lease, record.Value, version)
	}()
}

func (h *heir) takeOver(lease *client.Lease, value []byte, version uint64) {
	if len(value) != h.valueBytes || binary.BigEndian.Uint64(value) != version {
		h.end(fmt.Errorf("%s: the heir's value is not that of version %d", lease.Key(), version))
		return
	}
	h.note(&h.grantGap)
	lease.PutAsync(h.value(version+1), func(_ uint64, err error) {
		if err != nil {
			h.end(err)
		} else if h.note(&h.writeGap); h.recovered.Add(1) == int64(h.sites*h.recordsPerSite) {
			h.end(errRecovered)
		}
	})
}
