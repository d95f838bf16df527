package sidecar

import (
	"context"
	"sync"
	"time"
)

// pulse holds a session's renewals back while its program shows no sign of life.
type pulse struct {
	mu sync.Mutex
	// read is how many messages the program had read at its last sign of life.
	read uint64
	last time.Time
	// next is closed by the next sign.
	next chan struct{}
}

func newPulse() *pulse { return &pulse{last: time.Now(), next: make(chan struct{})} }

// note takes the program's word that it is alive. Each is answered, so a program that works has always read more.
// One whose reader is stuck would otherwise keep records that it has stopped believing in.
func (p *pulse) note(read uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if read <= p.read {
		return
	}
	p.read = read
	p.last = time.Now()
	close(p.next)
	p.next = make(chan struct{})
}

func (p *pulse) hasRead(messages uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.read >= messages
}

func (p *pulse) silence() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.last)
}

func (p *pulse) await(ctx context.Context) {
	p.mu.Lock()
	last, next := p.last, p.next
	p.mu.Unlock()
	if time.Since(last) < pulseLasts {
		return
	}
	select {
	case <-next:
	case <-ctx.Done():
	}
}
