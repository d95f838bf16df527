// Package searchsim runs a fleet's search on one thread from one seed. The nodes are the real state
// machines; time, clocks, links, hosts and askers are simulated, and package searchcheck judges the
// answers. Work takes no time, so latencies are those of the network and the timers alone.
package searchsim

import (
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/lab/agenda"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/searchcheck"
	"example.com/kestrel/internal/shared/clock"
)

// Node is a design of search as the simulator drives it. The methods are those of [gossip.Node].
type Node interface {
	Epoch() clock.Epoch
	Reading(now clock.Time) clock.Time
	Due() clock.Time
	Tick(now clock.Time)
	SetTopology(fleet *topology.Topology, now clock.Time)
	Report(reports []gossip.Report, epoch clock.Epoch, born, now clock.Time) error
	Search(identity string, q *query.Query, now clock.Time, done func(gossip.Result)) bool
	Deliver(from string, payload []byte, now clock.Time)
}

// Memory is what each node has for all its queries, and for batches. Zero is plenty.
type Memory struct{ JobBytes, BatchBytes int }

// Boot is what a starting node is given.
type Boot struct {
	Memory
	Fleet    *topology.Topology
	Self     string
	Random   *rand.Rand
	Now      clock.Time
	FirstRun bool
	Send     func(to string, payload []byte)
}

// Config describes a run.
type Config struct {
	Seed    uint64
	Fleet   *topology.Topology
	Hosts   int
	Queries float64
	Memory  Memory
	// Placing has the askers draw the queries of placement tools.
	Placing bool
	// Start makes a node. It is [Kestrel] unless set.
	Start func(Boot) Node
	// SkipLastCut plants a bug: askers trust the ages and flags as of when the node answered.
	SkipLastCut bool
	// TamperErrand, if set, changes each call to a cell, to plant a bug.
	TamperErrand func(*Sim, *gossip.Errand)
}

// Sim is a run. Its exported fields may be changed between calls of [Sim.Run].
type Sim struct {
	Config
	Weather
	World   searchcheck.World
	History searchcheck.History
	Sites   []*Site
	// Links has the pairs of nodes that have needed a connection, and when it was made.
	Links map[[2]string]time.Duration

	now    time.Duration
	events agenda.Agenda[event]
	random *rand.Rand
	byName map[string]*Site
	trace  *xxhash.Digest
	cells  map[string]*cell
	// Errands counts the calls that cells have been sent, and CellsDown has the regions whose cells lack a majority.
	Errands   int
	CellsDown map[string]bool
}

// Site is a node and the one client process that runs its hosts and its askers.
type Site struct {
	searchcheck.Site
	// Node is nil while the node is down.
	Node Node
	Mood searchcheck.Mood
	// Side is the site's side of a split.
	Side int
	// Received counts the payload bytes from other nodes, and Messages the messages.
	Received, Messages int64

	index          int
	server, client process
	// inlet is the way from the hosts to the node.
	inlet  process
	wakeAt clock.Time
	// reading is what the client knows of the node's clock.
	reading clock.Peer
}

// process has a clock of its own, and can be paused.
type process struct {
	offset      time.Duration
	rate        float64
	pausedUntil time.Duration
}

func (s *Sim) newProcess() process {
	// Clocks are as far out as they may be: half a per cent fast or slow.
	return process{offset: time.Duration(s.random.Int64N(int64(1000 * time.Hour))), rate: .995 + .005*float64(s.random.IntN(3))}
}

func (s *Sim) read(p *process) clock.Time {
	return clock.Time(p.offset + time.Duration(float64(s.now)*p.rate))
}

// New starts every node, and its hosts and askers.
func New(config Config) *Sim {
	s := &Sim{Config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), byName: map[string]*Site{}, trace: xxhash.New()}
	s.Links = map[[2]string]time.Duration{}
	if s.Start == nil {
		s.Start = Kestrel(nil)
	}
	s.World = searchcheck.World{Seed: config.Seed, Hosts: config.Hosts}
	for place := range config.Fleet.Sites() {
		site := &Site{Site: searchcheck.Site{Name: place.Name, Region: place.Region}, index: len(s.Sites), client: s.newProcess()}
		s.Sites, s.World.Sites = append(s.Sites, site), append(s.World.Sites, site.Site)
		s.byName[site.Name] = site
	}
	s.foundCells()
	for _, site := range s.Sites {
		s.Restart(site)
		if site.index < s.Hosts {
			s.after(s.upTo(time.Second), &site.client, func() { s.report(site, 0) })
		}
	}
	if s.Queries > 0 {
		s.askNext()
	}
	return s
}

// Site finds a site by name.
func (s *Sim) Site(name string) *Site { return s.byName[name] }

// Now is the true time.
func (s *Sim) Now() history.Time { return history.Time(0).Add(s.now) }

// Trace is a hash of every message delivered so far.
func (s *Sim) Trace() uint64 { return s.trace.Sum64() }

// Run lets time pass.
func (s *Sim) Run(duration time.Duration) {
	end := s.now + duration
	for s.events.Due(end) {
		at, e := s.events.Next()
		if s.now = at; e.process != nil && e.process.pausedUntil > s.now {
			// A process that wakes finds its timers and its sockets ready in no particular order.
			s.after(e.process.pausedUntil-s.now+s.upTo(time.Millisecond), e.process, e.do)
		} else {
			e.do()
		}
	}
	s.now = end
}

// Check judges the answers so far. The calm figures are of those from start until fault.
func (s *Sim) Check(start, fault history.Time) *searchcheck.Summary {
	return searchcheck.Check(&s.World, &s.History, searchcheck.Options{Start: start, Fault: fault, Stop: s.Now()})
}

func (s *Sim) upTo(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

// step lets a site's node act, if it is up, and then sets its timer.
func (s *Sim) step(site *Site, act func(now clock.Time)) {
	node := site.Node
	if node == nil {
		return
	}
	now := s.read(&site.server)
	act(now)
	s.runErrands(site)
	if due := node.Due(); due < site.wakeAt {
		site.wakeAt = due
		s.after(time.Duration(float64(max(due.Sub(now), 0))/site.server.rate)+time.Microsecond+s.lag(), &site.server, func() {
			if site.Node == node && site.wakeAt == due {
				site.wakeAt = clock.Forever
				s.step(site, node.Tick)
			}
		})
	}
}

type event struct {
	process *process
	do      func()
}

// after runs do once the delay has passed and the process, if any, is not paused.
func (s *Sim) after(delay time.Duration, p *process, do func()) {
	s.events.Add(s.now+delay, event{p, do})
}
