// Package gateway serves the public ownership API: it turns a controller's calls into operations
// on cells, renews its session with them, and pushes it their grants. It leaves calls that need no
// session to package reads, the planning of pools to standbys, and the search for a handoff's target to invitations.
//
// Nothing here is saved or replicated. The cells decide every grant and write, and the client
// keeps its own deadlines, so a node that dies or lags can delay a controller but not mislead it.
// A client carries its session to another node by presenting its attachments and cursors.
//
// The gateway's one duty to safety is order: it passes on a cell's confirmation of a renewal only
// after that cell's events up to the confirmation's barrier, so that no confirmation extends a
// lease that the cell had already ended.
package gateway

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/net/aliases"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/node/invitations"
	"example.com/kestrel/internal/node/reads"
	"example.com/kestrel/internal/node/standbys"
	"example.com/kestrel/internal/node/trail"
	"example.com/kestrel/internal/process/budget"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

// upkeepPeriod is how often a node with sessions reports to its surveyor and tidies up.
const upkeepPeriod = standbys.Tick

// Renewals keeps sessions alive with cells. Its methods never block, and it holds no lock while it
// calls confirmed.
type Renewals interface {
	Open(session uint64, ttl time.Duration, origin string, confirmed func([]*wire.Confirmation))
	Reopen(session uint64) (life uint64)
	Follow(session uint64, cell group.ID, holds bool)
	Attached(session uint64, cell group.ID, attachment uint64)
	Behind(session uint64, cells []group.ID)
	Hasten(session uint64)
	Unfollow(session uint64, cell group.ID)
	Renew(session, sequence uint64, blocked permit.Blockage) permit.Outlook
	Leave()
	UntilBeat() time.Duration
	Trouble() permit.Trouble
	Close(session uint64)
	Abandon(session uint64)
}

// Config is what a Server needs from its node.
type Config struct {
	Site     string
	Network  transport.Network
	Topology func() *topology.Topology
	Caller   *route.Caller
	Renewals Renewals
	Metrics  prometheus.Registerer
	Logger   *slog.Logger
	// Trail, if set, hears what operators do to records.
	Trail *trail.Trail
	// Codec is the one that the gRPC server uses.
	Codec *reads.Codec
	// Incarnation, if set, tells the cluster from any that it replaces. It never changes once it is known.
	Incarnation func() (mark uint32, known bool)
	// Format, if set, is the one that the fleet has turned on. The default is the newest.
	Format func() replica.Format
	// Explain, if set, answers a Locate that asks for it.
	Explain reads.Explainer
	// Maps, if set, tells feeds of new homes.
	Maps reads.Maps
	// ReadBytes and WatchBytes, if set, replace those shares of the node's memory.
	ReadBytes, WatchBytes int64
}

// Server implements kestrelv1.OwnershipServer.
type Server struct {
	kestrelv1.UnimplementedOwnershipServer
	config   Config
	metrics  *metrics
	surveyor *standbys.Surveyor
	reporter *standbys.Reporter
	reads    *reads.Server
	inviter  *invitations.Inviter
	aliases  *aliases.Registrar
	// named is the neighbours as of the last upkeep. Each change makes a new slice.
	named atomic.Pointer[[]string]
	// leaving ends when the node starts to stop.
	leaving context.Context
	leave   context.CancelFunc
	// busy counts the operations and renewal streams that a stopping node waits for.
	busy         atomic.Int64
	scouts       scouts
	inheritances inheritances
	memory       *writeMemory
	// seats shares maxSessions among identities.
	seats *budget.Pool
	// presented shares maxPresented, and pursuits maxPursuits.
	presented, pursuits *budget.Pool
	// changed tells Run that the sessions or their cells have changed.
	changed sleep.Signal

	mu       sync.Mutex
	sessions map[uint64]*session
}

// New returns a server, which handles the node's KindStandby messages. Run must run beside it.
func New(config Config) *Server {
	g := &Server{
		config:    config,
		seats:     budget.NewPool(maxSessions),
		presented: budget.NewPool(maxPresented),
		pursuits:  budget.NewPool(maxPursuits),
		aliases:   &aliases.Registrar{Caller: config.Caller},
		changed:   sleep.NewSignal(),
		sessions:  map[uint64]*session{},
	}
	g.memory = newWriteMemory(budget.Bytes(budget.ClientWrites))
	g.leaving, g.leave = context.WithCancel(context.Background())
	g.metrics = newMetrics(config.Metrics, func() int { return len(g.allSessions()) })
	g.scouts.sent = g.metrics.scouts.Inc
	g.reads = g.newReads()
	g.inviter = invitations.New(invitations.Config{
		Site: config.Site, Network: config.Network, Topology: config.Topology, Caller: config.Caller, Invited: g.invited,
	})
	node := standbys.Config{Site: config.Site, Network: config.Network, Topology: config.Topology, Caller: config.Caller, Maps: config.Maps}
	g.surveyor = standbys.NewSurveyor(node)
	g.reporter = standbys.NewReporter(node)
	config.Network.Handle(transport.KindStandby, g.handleMessage)
	return g
}

// Run does the server's background work until ctx ends. Without sessions it sets no timer.
func (g *Server) Run(ctx context.Context) error {
	var surveying sync.WaitGroup
	surveying.Go(func() { g.surveyor.Run(ctx) })
	defer surveying.Wait()
	var kept []string
	var sponsors firstSponsors
	var trouble permit.Trouble
	for {
		var again <-chan time.Time
		now, sessions := time.Now(), g.allSessions()
		if len(sessions) > 0 {
			again = time.After(sleep.ToBeat(upkeepPeriod))
		}
		for _, s := range sessions {
			if s.abandoned(now) {
				g.forget(s)
			} else if s.visitOver(now) {
				s.connections.release()
			}
		}
		g.reviewNeighbours()
		g.report(sessions, now)
		kept = g.keepConnections(sessions, kept)
		sponsors.keep(g.config)
		trouble = g.logTrouble(trouble)
		g.config.Caller.KeepDoors(len(sessions) > 0)
		select {
		case <-ctx.Done():
			for _, s := range g.allSessions() {
				g.forget(s)
			}
			return nil
		case <-again:
		case <-g.changed:
		}
	}
}

func (g *Server) handleMessage(from string, payload []byte) {
	message := &wire.StandbyMessage{}
	switch {
	case message.UnmarshalVT(payload) != nil:
	case g.inviter.Receive(from, message):
	case message.FromSurveyor:
		g.planned(from, message.Plans)
	case g.leaving.Err() == nil:
		g.surveyor.Enrol(from, message.Members)
	}
}
