package searchsim

import (
	"cmp"
	"math/rand/v2"
	"time"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/process/budget"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/searchwire"
)

const (
	// localDelay is the one-way delay inside a region, and to a site's own node.
	localDelay = 500 * time.Microsecond
	// longestDelay is the worst that Weather.Late holds a message.
	longestDelay = 10 * time.Second

	plenty  = 64 << 20
	maxJobs = 1024
)

// Weather is the state of the links between nodes. Each share is of messages.
type Weather struct {
	// Lost messages never arrive, Doubled ones arrive twice, and Late ones up to ten seconds late.
	Lost, Doubled, Late float64
	// Lag is the most that a node waits for a processor, for each message and timer.
	Lag time.Duration
	// Dial is how long two nodes take to connect.
	Dial time.Duration
	// OneWay lets a split's higher side be heard by the lower.
	OneWay bool
	// Severed, if set, reports whether what one site sends another is lost.
	Severed func(from, to *Site) bool
}

func (s *Sim) send(from *Site, to string, payload []byte) {
	if len(payload) > transport.MaxMessage {
		return
	}
	target := s.byName[to]
	pair := [2]string{min(from.Name, to), max(from.Name, to)}
	if _, dialled := s.Links[pair]; !dialled {
		s.Links[pair] = s.now + s.Dial
	}
	if from.Side != target.Side && (!s.OneWay || from.Side < target.Side) || s.random.Float64() < s.Lost {
		return
	}
	if s.Severed != nil && s.Severed(from, target) {
		return
	}
	for copies := true; copies; copies = s.random.Float64() < s.Doubled {
		delay := max(s.Links[pair]-s.now, 0) + localDelay + s.upTo(localDelay) + s.Fleet.RoundTrip(from.Region, target.Region)/2
		if s.random.Float64() < s.Late {
			delay += s.upTo(longestDelay)
		}
		s.after(delay+s.lag(), &target.server, func() {
			s.step(target, func(now clock.Time) {
				target.Received += int64(len(payload))
				target.Messages++
				_, _ = s.trace.Write(payload)
				target.Node.Deliver(from.Name, payload, now)
			})
		})
	}
}

func (s *Sim) lag() time.Duration {
	if s.Lag == 0 {
		return 0
	}
	return s.upTo(s.Lag)
}

// Restart starts a site's node afresh, with a new clock.
func (s *Sim) Restart(site *Site) {
	site.server, site.wakeAt = s.newProcess(), clock.Forever
	site.Node = s.Start(Boot{
		Memory: s.Memory, Fleet: s.Fleet, Self: site.Name, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)), Now: s.read(&site.server),
		FirstRun: s.now == 0, Send: func(to string, payload []byte) { s.send(site, to, payload) },
	})
	s.step(site, func(clock.Time) {})
}

// Kill stops a site's node. Its hosts go on reporting.
func (s *Sim) Kill(site *Site) { site.Node = nil }

// Pause freezes a site's node.
func (s *Sim) Pause(site *Site, duration time.Duration) { site.server.pausedUntil = s.now + duration }

// PauseClient freezes a site's hosts and askers.
func (s *Sim) PauseClient(site *Site, duration time.Duration) {
	site.client.pausedUntil = s.now + duration
}

// Freeze stops a site's node, and if clients is set its hosts and askers, together with their clocks,
// as pausing a virtual machine does.
func (s *Sim) Freeze(site *Site, duration time.Duration, clients bool) {
	s.freeze(&site.server, duration)
	if clients {
		s.freeze(&site.client, duration)
	}
}

// freeze takes the time off the clock at once, since nothing reads it meanwhile.
func (s *Sim) freeze(p *process, duration time.Duration) {
	p.pausedUntil = s.now + duration
	p.offset -= time.Duration(float64(duration) * p.rate)
}

// HoldReports keeps a site's reports on their way, as a full socket, a connection that is not yet
// accepted or a starved sender does. The hosts go on making them, and the node runs on time.
func (s *Sim) HoldReports(site *Site, duration time.Duration) {
	site.inlet.pausedUntil = s.now + duration
}

// Tamper changes a message as it reaches a node, to plant a bug.
type Tamper func(node *gossip.Node, message *searchwire.Message, now clock.Time)

// Kestrel makes the nodes of the product. tamper may be nil.
func Kestrel(tamper Tamper) func(Boot) Node {
	return func(boot Boot) Node {
		jobs := cmp.Or(boot.JobBytes, plenty)
		memory := gossip.Memory{Jobs: budget.NewPool(int64(jobs)), JobBytes: int64(jobs / maxJobs), BatchBytes: cmp.Or(boot.BatchBytes, plenty)}
		node := gossip.NewNode(boot.Fleet, boot.Self, memory, boot.Random, output(boot.Send), boot.Now)
		if boot.FirstRun {
			node.FirstRun()
		}
		return &KestrelNode{node, tamper}
	}
}

// KestrelNode is the product's state machine behind its wire format.
type KestrelNode struct {
	*gossip.Node
	tamper Tamper
}

// Deliver implements [Node].
func (k *KestrelNode) Deliver(from string, payload []byte, now clock.Time) {
	message := &searchwire.Message{}
	must(message.UnmarshalVT(payload))
	if k.tamper != nil {
		k.tamper(k.Node, message, now)
	}
	k.Receive(from, message, now)
}

type output func(to string, payload []byte)

func (o output) Send(to string, message *searchwire.Message) {
	payload := wire.Encode(message)
	o(to, payload)
}

// must stops a run whose own inputs are wrong.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
