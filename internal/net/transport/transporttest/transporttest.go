// Package transporttest connects sites in memory, for tests of code that uses a transport.Network.
package transporttest

import (
	"bytes"
	"sync"

	"example.com/kestrel/internal/net/transport"
)

// queueLength is how many messages wait for one lane of one site before Send refuses more.
const queueLength = 1 << 14

// Message is one message in flight.
type Message struct {
	From, To string
	Lane     transport.Lane
	Kind     transport.Kind
	Payload  []byte
}

// Hub is a set of sites that reach each other without delay. Each lane of a site delivers in order
// on its own goroutine.
type Hub struct {
	mu      sync.RWMutex
	sites   map[string]*endpoint
	drop    func(Message) bool
	running sync.WaitGroup
}

// NewHub returns a hub with no sites.
func NewHub() *Hub { return &Hub{sites: map[string]*endpoint{}} }

// Join returns a site's Network. Joining again is a restart: the earlier Network falls silent.
func (h *Hub) Join(site string) transport.Network {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.sites[site].stop()
	joined := &endpoint{hub: h, site: site, handlers: map[transport.Kind]transport.Handler{}}
	for lane := range joined.lanes {
		queue := make(chan Message, queueLength)
		joined.lanes[lane] = queue
		h.running.Go(func() { joined.deliver(queue) })
	}
	h.sites[site] = joined
	return joined
}

// Leave silences a site until it joins again. As with a real crash, senders are not told.
func (h *Hub) Leave(site string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.sites[site].stop()
}

// Drop silently loses the messages for which drop is true. Nil heals the network.
func (h *Hub) Drop(drop func(Message) bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.drop = drop
}

// Close silences every site and waits for running handlers.
func (h *Hub) Close() {
	h.mu.Lock()
	for _, site := range h.sites {
		site.stop()
	}
	h.mu.Unlock()
	h.running.Wait()
}

// endpoint's fields are guarded by its hub's lock.
type endpoint struct {
	hub      *Hub
	site     string
	stopped  bool
	handlers map[transport.Kind]transport.Handler
	lanes    [transport.LaneSpare + 1]chan Message
}

func (e *endpoint) stop() {
	if e == nil || e.stopped {
		return
	}
	e.stopped = true
	for _, queue := range e.lanes {
		close(queue)
	}
}

func (e *endpoint) deliver(queue <-chan Message) {
	for message := range queue {
		e.hub.mu.RLock()
		handler, stopped := e.handlers[message.Kind], e.stopped
		e.hub.mu.RUnlock()
		if handler != nil && !stopped {
			handler(message.From, message.Payload)
		}
	}
}

func (e *endpoint) Handle(kind transport.Kind, handler transport.Handler) {
	e.hub.mu.Lock()
	defer e.hub.mu.Unlock()
	e.handlers[kind] = handler
}

func (e *endpoint) Send(to string, lane transport.Lane, kind transport.Kind, payload []byte) bool {
	if len(payload) > transport.MaxMessage || lane == transport.LaneDatagram && len(payload) > transport.MaxDatagram {
		return false
	}
	message := Message{From: e.site, To: to, Lane: lane, Kind: kind, Payload: bytes.Clone(payload)}
	e.hub.mu.RLock()
	defer e.hub.mu.RUnlock()
	receiver := e.hub.sites[to]
	if receiver == nil || e.stopped {
		return false
	}
	if receiver.stopped || e.hub.drop != nil && e.hub.drop(message) {
		return true
	}
	select {
	case receiver.lanes[lane] <- message:
		return true
	default:
		return false
	}
}

func (e *endpoint) SendPooled(to string, lane transport.Lane, kind transport.Kind, payload *[]byte) bool {
	return e.Send(to, lane, kind, *payload)
}

func (*endpoint) Keep(string, transport.Lane, []string) {}
func (*endpoint) Connected(string) bool                 { return true }
func (*endpoint) Moved(string) int64                    { return 0 }
func (*endpoint) Queued(string, transport.Lane) int     { return 0 }
func (*endpoint) Warm(string, transport.Lane, int)      {}
