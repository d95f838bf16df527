package sidecar_test

import (
	"bufio"
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/sidecar"
)

// patience only keeps a broken test from hanging.
const patience = 40 * time.Second

type object = map[string]any

type grant struct {
	Key   string
	Fence uint64
	Value []byte
	Doubt bool
}

type message struct {
	grant
	Event, Error, Message string
	Receipt               string
	ID                    uint64
	Item, Result          json.RawMessage
	Leases                []grant
	UntilUs               int64 `json:"until_us"`
}

// socketPath is short enough for a socket, which a test's own folder need not be.
func socketPath(t *testing.T) string {
	folder, err := os.MkdirTemp("", "sidecar")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(folder) })
	return filepath.Join(folder, "sock")
}

// serve runs a sidecar in the test's process. stop returns once that has ended.
func serve(t *testing.T, c *client.Client) (path string, stop func()) {
	path = socketPath(t)
	listener, err := sidecar.Listen(path, 0o600)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	server := sidecar.Server{Client: c, Timeout: 14 * time.Second, Log: slog.New(slog.DiscardHandler)}
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(ctx, listener) })
	t.Cleanup(cancel)
	return path, func() {
		cancel()
		serving.Wait()
	}
}

// program speaks the protocol as its page describes it.
type program struct {
	*testing.T
	socket net.Conn
	// messages has all but the deadlines.
	messages chan message
	origin   time.Time
	lastID   uint64

	read, untilUs atomic.Int64
	// A paused program sends no signs of life, and a stuck one counts no message as read.
	paused, stuck atomic.Bool
}

func connect(t *testing.T, path string) *program {
	socket, err := net.Dial("unix", path)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	p := &program{T: t, socket: socket, messages: make(chan message, 4096), origin: time.Now().Add(-time.Hour)}
	go func() {
		defer close(p.messages)
		for lines := bufio.NewScanner(socket); lines.Scan(); {
			var m message
			if err := json.Unmarshal(lines.Bytes(), &m); err != nil {
				m.Error = err.Error()
			}
			if !p.stuck.Load() {
				p.read.Add(1)
			}
			if m.Event != "deadline" {
				p.messages <- m
			} else if !p.paused.Load() {
				p.untilUs.Store(m.UntilUs)
			}
		}
	}()
	p.event("hello")
	return p
}

func (p *program) clockUs() int64 { return time.Since(p.origin).Microseconds() }

func (p *program) believes() bool { return p.clockUs() < p.untilUs.Load() }

func (p *program) open(terms object) *program {
	terms["clock_us"] = p.clockUs()
	p.must("open", terms)
	go func() {
		for err := error(nil); err == nil; time.Sleep(50 * time.Millisecond) {
			if !p.paused.Load() {
				err = json.NewEncoder(p.socket).Encode(object{"call": "alive", "clock_us": p.clockUs(), "read": p.read.Load()})
			}
		}
	}()
	p.Cleanup(func() { p.paused.Store(false) })
	return p
}

func (p *program) send(call string, fields object) uint64 {
	p.lastID++
	fields["call"], fields["id"] = call, p.lastID
	require.NoError(p, json.NewEncoder(p.socket).Encode(fields))
	return p.lastID
}

func (p *program) next() message {
	p.Helper()
	select {
	case m, open := <-p.messages:
		require.True(p, open, "the sidecar hung up")
		return m
	case <-time.After(patience):
		p.Fatal("nothing arrived")
		return message{}
	}
}

// event returns the next event of a kind. It passes over answers, and the doubts that a busy machine may cause.
func (p *program) event(kind string) message {
	p.Helper()
	for {
		switch m := p.next(); m.Event {
		case kind:
			return m
		case "", "doubt", "resumed":
		default:
			p.Fatalf("got %+v in place of %q", m, kind)
		}
	}
}

// answer returns a call's answer, and the events other than doubts that came before it, as "kind key".
func (p *program) answer(id uint64) (answer message, events []string) {
	p.Helper()
	for {
		switch m := p.next(); {
		case m.Event == "" && m.ID == id:
			return m, events
		case m.Event != "" && m.Event != "doubt" && m.Event != "resumed":
			events = append(events, m.Event+" "+m.Key)
		}
	}
}

func (p *program) must(call string, fields object) message {
	p.Helper()
	answer, _ := p.answer(p.send(call, fields))
	require.Empty(p, answer.Error, answer.Message)
	return answer
}

func (p *program) take(call string, fields object) []grant {
	p.Helper()
	var grants []grant
	require.NoError(p, json.Unmarshal(p.must(call, fields).Result, &grants))
	return grants
}

func (g grant) with(fields object) object {
	fields["key"], fields["fence"] = g.Key, g.Fence
	return fields
}
