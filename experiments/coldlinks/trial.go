//go:build linux

package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/kestrel/internal/lab/demand"
	"example.com/kestrel/internal/lab/testnet"
)

const (
	// warning is the time from a voter's first suspicion to the burst.
	warning = 800 * time.Millisecond
	// settling is left out of the steady stream's delays, and spreads the links' handshakes.
	settling = 8 * time.Second
	// giveUp is reported for a burst that takes longer.
	giveUp = 15 * time.Second

	steadyPerSecond = 330
	steadyBytes     = 1 << 10
	chunkBytes      = 16 << 10
	headerBytes     = 13 // Kind, length, time due.
)

// The kinds of message.
const (
	kindPadding = iota
	kindSteady
	kindBurst
)

var epoch = time.Now()

// trial is the life of one link: handshake, quiet use, one burst.
type trial struct {
	strategy
	network      *testnet.Network
	tls          *tls.Config
	site, region int
	steady       bool
	burst        int
	age          time.Duration

	links []*link

	mu       sync.Mutex
	delays   []time.Duration
	received int
	arrived  chan struct{}

	took time.Duration
	err  error
}

func (t *trial) run() error {
	time.Sleep(rand.N(settling))
	t.arrived = make(chan struct{})
	for range max(t.stripes, 1) {
		l, err := t.connect()
		if err != nil {
			return err
		}
		defer l.close()
		t.links = append(t.links, l)
	}
	born := time.Now()
	burstAt := born.Add(t.age)
	alive, stop := context.WithCancel(context.Background())
	defer stop()
	untilBurst, cancel := context.WithDeadline(alive, burstAt)
	defer cancel()
	for _, l := range t.links {
		go t.receive(l, born.Add(settling), burstAt.Add(-warning))
		go l.restartEvery(alive, t.restartEvery)
	}
	if t.steady {
		go t.sendSteadily(untilBurst)
	}
	t.send(untilBurst, kindPadding, t.warmOnce)
	time.Sleep(time.Until(burstAt.Add(-warning)))
	if t.restartOnce {
		for _, l := range t.links {
			l.restart()
		}
	}
	t.send(untilBurst, kindPadding, t.warmBefore)
	time.Sleep(time.Until(burstAt))
	t.send(alive, kindBurst, t.burst)
	select {
	case <-t.arrived:
	case <-time.After(giveUp):
	}
	t.took = time.Since(burstAt)
	return nil
}

// send shares so many bytes out among the stripes, in the background.
func (t *trial) send(ctx context.Context, kind byte, bytes int) {
	for _, l := range t.links {
		go func() {
			message := make([]byte, chunkBytes)
			for sent := 0; sent < bytes/len(t.links) && ctx.Err() == nil; sent += chunkBytes {
				l.write(message, kind, time.Now())
			}
		}()
	}
}

func (t *trial) sendSteadily(ctx context.Context) {
	message := make([]byte, steadyBytes)
	sent := 0
	for due := range demand.Arrivals(ctx, steadyPerSecond) {
		t.links[sent%len(t.links)].write(message, kindSteady, due)
		sent++
	}
}

// write ignores errors: a link that broke shows as a burst that never arrived.
func (l *link) write(message []byte, kind byte, due time.Time) {
	message[0] = kind
	binary.BigEndian.PutUint32(message[1:], uint32(len(message)))
	binary.BigEndian.PutUint64(message[5:], uint64(due.Sub(epoch)))
	_, _ = l.sender.Write(message)
}

// receive records the delay of the steady messages that were due between from and to.
func (t *trial) receive(l *link, from, to time.Time) {
	reader := bufio.NewReaderSize(l.receiver, 2*chunkBytes)
	header := make([]byte, headerBytes)
	for {
		_, headerErr := io.ReadFull(reader, header)
		length := int(binary.BigEndian.Uint32(header[1:]))
		if _, err := reader.Discard(length - headerBytes); errors.Join(headerErr, err) != nil {
			return
		}
		due := epoch.Add(time.Duration(binary.BigEndian.Uint64(header[5:])))
		t.mu.Lock()
		switch {
		case header[0] == kindSteady && due.After(from) && due.Before(to):
			t.delays = append(t.delays, time.Since(due)-roundTrips[t.region-1]/2)
		case header[0] == kindBurst:
			if t.received += length; t.received == t.burst {
				close(t.arrived)
			}
		}
		t.mu.Unlock()
	}
}
