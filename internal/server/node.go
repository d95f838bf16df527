// Package server wires one site's process together: its files, its sockets and the parts that serve
// on them. Each part has a file of its own and a line in parts.
package server

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"runtime/debug"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/control/admin"
	"example.com/kestrel/internal/control/steward"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/net/mapcache"
	"example.com/kestrel/internal/net/pki"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/node/host"
	"example.com/kestrel/internal/node/jsonapi"
	"example.com/kestrel/internal/node/reads"
	"example.com/kestrel/internal/node/trail"
)

// parts start in this order and stop in the opposite one. A part registers its services, handlers
// and checks, and must not wait for other nodes. No port accepts until all have started.
var parts = []func(*Node) error{
	(*Node).noteUnsavedHosts,
	(*Node).startTrail,
	(*Node).startHealth,
	(*Node).startRoutes,
	(*Node).startMaps,
	(*Node).markUnsavedHosts,
	(*Node).startFormat,
	(*Node).startCertificates,

	(*Node).startReplicas,

	// Directory.
	(*Node).startDirectory,
	(*Node).startAdmin,

	// Ownership API.
	(*Node).startGateway,

	// Search.
	(*Node).startSearch,

	// HTTP/JSON and pages.
	(*Node).startPage,
}

// Node is one site's process.
type Node struct {
	Config  *config.Config
	Site    topology.Site
	Log     *slog.Logger
	Metrics *prometheus.Registry
	Network transport.Network
	GRPC    *jsonapi.Server
	HTTP    *http.ServeMux

	// What a part offers to the parts after it.
	Routes    *route.Table
	Caller    *route.Caller
	Ownership kestrelv1.OwnershipServer
	Maps      *mapcache.Client
	Host      *host.Host
	Steward   *steward.Steward
	Admin     *admin.Server
	Search    kestrelv1.HostSearchServer

	lifecycle
	// leave sends the node's controllers elsewhere, while its ports are still open.
	leave      func()
	transport  *transport.Transport
	membership *membership
	// unsavedHosts says that the disk was last used by a release that saved none.
	unsavedHosts bool
	keyring      *pki.Keyring
	gate         *pki.Gate
	trail        *trail.Trail
	audited      *trail.Registrar
	ports        ports
	codec        reads.Codec
	checks       []readinessCheck
	genesis      *steward.Genesis
	origin       origin
	mapped       mappedFleet
	topology     atomic.Pointer[topology.Topology]
	format       atomic.Uint32
	drained      atomic.Pointer[map[string]bool]
}

// ErrClusterStops is a cause for ending Run's context. It says that there is no other node to send
// controllers to.
var ErrClusterStops = errors.New("the whole cluster stops")

// Run serves a site until ctx ends or a part fails.
func Run(ctx context.Context, cfg *config.Config, log *slog.Logger) error {
	fleet, site, err := cfg.LoadTopology()
	if err != nil {
		return err
	}
	var lock io.Closer
	err = awaitSpace(ctx.Done(), log.With("site", site.Name), func() (err error) {
		lock, err = datadir.Lock(cfg.DataDir)
		return err
	})
	if err != nil {
		return err
	}
	defer lock.Close()
	format, err := host.CheckFormat(cfg.DataDir)
	if err != nil {
		return err
	}
	stamp, drewDisk, err := inspectDisk(cfg)
	if err != nil {
		return err
	}
	if err := host.CheckMarks(cfg.MarkDir, cfg.DurableMarkDir, cfg.DataDir); err != nil {
		return err
	}

	n := &Node{
		Config:    cfg,
		Site:      site,
		Log:       log.With("site", site.Name),
		Metrics:   prometheus.NewRegistry(),
		HTTP:      http.NewServeMux(),
		lifecycle: lifecycle{failed: make(chan error, 1)},
	}
	n.membership = &membership{
		dataDir: cfg.DataDir, fail: n.Fail, stopping: ctx.Done(), predates: cfg.Version < config.StampedVersion,
		disk: stamp.Disk, drewDisk: drewDisk, stamp: stamp, strangers: map[string]bool{},
	}
	n.SetTopology(fleet)
	n.format.Store(uint32(format))
	defer n.stop()
	if err := n.openPeers(); err != nil {
		return err
	}
	if err := n.openPorts(); err != nil {
		return err
	}
	for _, start := range parts {
		if err := start(n); err != nil {
			return err
		}
	}
	n.serve()
	// Parsing a large topology leaves more garbage than a node without replicas will ever use.
	debug.FreeOSMemory()
	n.Log.Info("node started", "region", site.Region, "addr", site.Addr, "http", site.HTTPAddr)

	select {
	case <-ctx.Done():
		n.Log.Info("node stopping")
		if !errors.Is(context.Cause(ctx), ErrClusterStops) {
			n.leave()
		}
		return nil
	case err := <-n.failed:
		return err
	}
}

// Topology is the fleet as the node knows it now. Callers ask again rather than keep it.
func (n *Node) Topology() *topology.Topology { return n.topology.Load() }

// SetTopology replaces the topology for every part, the transport included.
func (n *Node) SetTopology(fleet *topology.Topology) { n.topology.Store(fleet) }
