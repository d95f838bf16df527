// Package steward looks after the hierarchy, on whichever node leads a group.
//
// The leader of the root or of a region quorum compares its map with what its groups say, and
// takes one step towards it in each pass: it replaces voters that stay away, returns to the
// preferred placement, creates cells and homes, records moves, evens out load and takes voters off slow machines. It only
// requests: desired voters are committed to the parent's map first and then sent to the group,
// whose own log decides, so a group without a majority is never touched. The leader of a cell
// drives the moves of its frozen homes to their end, with no parent, and drains the controllers of
// the sites that the maps have off duty.
//
// A steward saves nothing. Two that overlap, as after a split, can waste work but do no harm:
// maps change by compare-and-swap, and desired voters and moves carry epochs.
package steward

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/mapcache"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

const (
	// passPeriod is how often a node looks at what it leads, and a leader at its groups.
	passPeriod = 2 * time.Second
	// quickPeriod takes its place for a node that may come to lead a parent, and for a parent with a
	// group that has just lost its slack.
	quickPeriod = passPeriod / 4
)

// Host runs the node's replicas.
type Host interface {
	Found(id group.ID, voters []string, commands [][]byte) error
	FoundWithAll(id group.ID, voters []string, commands [][]byte) error
	Replicas() []*wire.ReplicaStatus
	Drop(id group.ID)
	Ended(id group.ID) bool
}

// Config is what a steward needs from its node.
type Config struct {
	Site     string
	Topology func() *topology.Topology
	Network  transport.Network
	Host     Host
	Maps     *mapcache.Client
	Caller   *route.Caller
	Prober   *probe.Prober
	Log      *slog.Logger
	// Incarnation is that of the node's cluster, or zero until it has heard of one.
	Incarnation func() uint64
}

// Steward runs a task for each group that its node leads.
type Steward struct {
	Config
	news <-chan struct{}
	// moving carries the cells that are about to freeze a home.
	moving chan group.ID
	// findings holds for the metrics what each task saw last: a cell's *wire.Stats, a parent's leaderless.
	findings sync.Map
	// surveys holds the *wire.Survey of each region quorum that the node leads.
	surveys sync.Map
	// stagers has the *stager of each cell that the node leads, and orders a channel for the failure of each order to stage, by its ID.
	stagers, orders sync.Map
}

// New returns a steward that starts with Run and is fed by Receive.
func New(config Config) *Steward {
	return &Steward{Config: config, news: config.Maps.Watch(), moving: make(chan group.ID, 16)}
}

// Receive handles the notices of a move in a message. A dropped one only makes the move slower.
func (s *Steward) Receive(from string, message *wire.DirectoryMessage) {
	if message.Staging != nil {
		s.receiveStaging(from, message.Staging)
	}
	for _, site := range message.WarmRequests {
		s.Network.Warm(site, transport.LaneRequest, warmBytes)
	}
	for _, site := range message.WarmLogs {
		s.Network.Warm(site, transport.LaneLog, warmBytes)
	}
	if message.Moving != 0 {
		s.alert(group.ID(message.Moving))
	}
}

// alert has a cell's task look out for a home that is about to be frozen.
func (s *Steward) alert(cell group.ID) {
	select {
	case s.moving <- cell:
	default:
	}
}

type task struct {
	stop context.CancelFunc
	wake chan struct{}
}

func (t task) nudge() {
	select {
	case t.wake <- struct{}{}:
	default:
	}
}

// Run starts and stops the tasks until ctx ends.
func (s *Steward) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	founder := task{wake: make(chan struct{}, 1)}
	running.Go(func() { s.found(ctx, founder.wake) })
	pass := time.NewTimer(sleep.ToBeat(passPeriod))
	defer pass.Stop()

	tasks := map[group.ID]task{}
	for {
		var moving group.ID
		news := false
		select {
		case <-ctx.Done():
			return
		case <-pass.C:
		case moving = <-s.moving:
		case <-s.news:
			news = true
			founder.nudge()
		}
		leading, period := map[group.ID]bool{}, passPeriod
		for _, status := range s.Host.Replicas() {
			id := group.ID(status.Group)
			if leading[id] = status.Leading; !id.IsCell() {
				period = quickPeriod
			}
			if _, started := tasks[id]; status.Leading && !started {
				taskCtx, stop := context.WithCancel(ctx)
				t := task{stop, make(chan struct{}, 1)}
				tasks[id] = t
				if id.IsCell() {
					running.Go(func() { s.tendCell(taskCtx, id, t.wake) })
					running.Go(func() { s.keepDrains(taskCtx, id) })
				} else {
					running.Go(func() { s.tendParent(taskCtx, id, t.wake) })
				}
			}
		}
		pass.Reset(sleep.ToBeat(period))
		for id, t := range tasks {
			if !leading[id] {
				t.stop()
				delete(tasks, id)
				s.findings.Delete(id)
				s.surveys.Delete(id)
			} else if id == moving || news && !id.IsCell() {
				t.nudge()
			}
		}
	}
}

// pause waits for so long, or until woken, and reports whether ctx is still live.
func pause(ctx context.Context, period time.Duration, wake <-chan struct{}) (woken, live bool) {
	select {
	case <-ctx.Done():
	case <-time.After(period):
	case <-wake:
		woken = true
	}
	return woken, ctx.Err() == nil
}
