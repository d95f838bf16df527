// Package reads serves the calls of the public API that need no session: gets, lists, watches and feeds.
//
// Nothing here is saved. A client resumes a list, a watch or a feed at any node, from the position that it was last given.
//
// No reader can take a node's memory from others. A cell is asked only for as much as the client's share has room for, and
// the answer counts against that share until it has left the node. Watchers of one prefix share a tap, and so one query.
package reads

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport"
)

// Config is what a Server needs from its node.
type Config struct {
	Site     string
	Network  transport.Network
	Topology func() *topology.Topology
	Caller   *route.Caller
	Logger   *slog.Logger
	// Codec is the one that the gRPC server uses.
	Codec *Codec
	// Leaving ends when the node starts to stop, and ends watches and feeds with it.
	Leaving context.Context
	// Incarnation tells the cluster from any that it replaces. It waits until that is known.
	Incarnation func(context.Context) (uint32, error)
	// KnownCell returns the cell that a client has named, if this node knows it.
	KnownCell func(ctx context.Context, public uint64) (cell group.ID, known bool)
	// Explain may be nil.
	Explain Explainer
	// Maps, if set, tells feeds of new homes.
	Maps Maps
	// ReadBytes is the memory of gets and lists, and WatchBytes that of watches and feeds.
	ReadBytes, WatchBytes int64
	// OpeningBytes is the most that a feed from now may take as it begins.
	OpeningBytes int64
}

// Server is a node's reads. It is safe for concurrent use.
type Server struct {
	config Config
	// reads is the memory of gets and lists, and watches that of watches and their taps.
	reads     shares
	watches   *watches
	keepers   keepers
	distances distances
	company   company
	panics    rate.Sometimes
}

// New returns a server, which handles the node's KindHistoryReply messages.
func New(config Config) *Server {
	s := &Server{config: config, reads: newShares(config.ReadBytes), watches: newWatches(config.WatchBytes)}
	s.panics.Interval = time.Minute
	config.Network.Handle(transport.KindHistoryReply, s.keepers.receive)
	return s
}

// NoteCall tells of a call that is not a read. A crowd of reads is paced only while the node has other clients.
func (s *Server) NoteCall(connection string, now time.Time) { s.company.call(connection, now) }
