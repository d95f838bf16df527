package gateway_test

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/node/gateway"
	"example.com/kestrel/internal/node/host"
	"example.com/kestrel/internal/node/reads"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// patience bounds every wait. It is generous, since other packages' tests share the machine.
const patience = 30 * time.Second

// The cluster has two cells, with the homes "east" and "far", and "west". Sites ending in 1 hold
// no replica.
var (
	east, west = group.Cell(1, 1), group.Cell(2, 1)
	voters     = map[group.ID][]string{east: {"r0-s0", "r1-s0", "r2-s0"}, west: {"r1-s0", "r2-s0", "r0-s0"}}
	homes      = map[string]group.ID{"east": east, "far": east, "west": west}
)

type testNode struct {
	*gateway.Server
	caller    *route.Caller
	network   transport.Network
	codec     reads.Codec
	addr      string
	stop      func()
	abandoned atomic.Int32
}

// watchedRenewals counts the sessions that are left for their sponsors to miss.
type watchedRenewals struct {
	gateway.Renewals
	abandoned *atomic.Int32
}

func (r watchedRenewals) Abandon(session uint64) {
	r.abandoned.Add(1)
	r.Renewals.Abandon(session)
}

// cluster is real gateways and replicas in one process, on a network without delay.
type cluster struct {
	t     *testing.T
	ctx   context.Context
	hub   *transporttest.Hub
	nodes map[string]*testNode
}

func newCluster(t *testing.T) *cluster {
	t.Parallel()
	return newLoneCluster(t)
}

// newLoneCluster is for a test whose answer must come within the answer's margin, or whose work must fit in one
// TTL. Under the race detector, the clusters of parallel tests can hold the whole process still.
func newLoneCluster(t *testing.T) *cluster { return newClusterWith(t, topology.Settings{}) }

func newClusterWith(t *testing.T, settings topology.Settings) *cluster {
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	t.Cleanup(cancel)
	c := &cluster{t: t, ctx: ctx, hub: transporttest.NewHub(), nodes: map[string]*testNode{}}
	t.Cleanup(c.hub.Close)
	fleet := topologytest.Fleet([]int{2, 2, 2}, func(int, int) time.Duration { return time.Millisecond })
	fleet.Settings = settings
	listeners := map[string]net.Listener{}
	for _, region := range fleet.Regions {
		for i, site := range region.Sites {
			listeners[site.Name] = c.listen()
			region.Sites[i].Addr = listeners[site.Name].Addr().String()
		}
	}
	for site := range fleet.Sites() {
		c.start(fleet, site.Name, listeners[site.Name])
	}
	for home, cell := range homes {
		c.do(cell, &wire.Operation{Kind: &wire.Operation_AddHome{AddHome: &wire.AddHome{Home: home}}})
	}
	c.awaitStanding()
	return c
}

// awaitStanding waits until every founder can vote. A cell serves before that, with no slack.
func (c *cluster) awaitStanding() {
	for cell, sites := range voters {
		for _, site := range sites {
			require.Eventually(c.t, func() bool {
				response, err := c.nodes[site].caller.Call(c.ctx, route.Request{Group: cell, Body: &wire.Request{}, Site: site})
				return err == nil && response.Status.Standing
			}, patience, 10*time.Millisecond)
		}
	}
}

func (c *cluster) listen() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	return listener
}

func (c *cluster) start(fleet *topology.Topology, site string, listener net.Listener) {
	network, table, layout := c.hub.Join(site), route.NewTable(), func() *topology.Topology { return fleet }
	for home, cell := range homes {
		table.SetHome(home, cell, 0)
		table.Learn(cell, voters[cell], 0)
	}
	caller := route.NewCaller(route.Config{Site: site, Network: network, Topology: layout, Table: table})
	replicas, err := host.New(host.Config{
		Retired: func(group.ID) bool { return false }, Submit: caller.Submit,
		Site: site, DataDir: c.t.TempDir(), MarkDir: c.t.TempDir(), Network: network, Topology: layout, Roster: table,
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("site", site), Metrics: prometheus.NewRegistry(),
	})
	require.NoError(c.t, err)
	for cell, sites := range voters {
		if site[len(site)-1] == '0' {
			require.NoError(c.t, replicas.Found(cell, sites, nil))
		}
	}
	n := &testNode{caller: caller, network: network, addr: listener.Addr().String()}
	n.Server = gateway.New(gateway.Config{
		Site: site, Network: network, Topology: layout, Caller: caller, Renewals: watchedRenewals{replicas.Renewals(), &n.abandoned},
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("site", site),
		Codec:  &n.codec, ReadBytes: 16 << 20, WatchBytes: 8 << 20,
	})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = n.Run(ctx) })
	stopServing := c.serve(n, listener, auth.Anyone)
	n.stop = sync.OnceFunc(func() {
		c.hub.Leave(site)
		stopServing()
		cancel()
		running.Wait()
		caller.Close()
		replicas.Close()
	})
	c.t.Cleanup(n.stop)
	c.nodes[site] = n
}

// Leave does what a stopping node does with its sessions.
func (n *testNode) Leave(ctx context.Context) {
	n.SendAway(ctx)
	n.AwaitMoves(ctx)
}

func (c *cluster) serve(n *testNode, listener net.Listener, who auth.Identity, more ...grpc.ServerOption) (stop func()) {
	server := grpc.NewServer(append(more, grpc.Creds(auth.Plain(who)), grpc.MaxRecvMsgSize(16<<20), grpc.ForceServerCodecV2(&n.codec))...)
	kestrelv1.RegisterOwnershipServer(server, n.Server)
	go func() { _ = server.Serve(listener) }()
	c.t.Cleanup(server.Stop)
	return server.Stop
}

func (c *cluster) do(cell group.ID, op *wire.Operation) *wire.Result {
	result, err := c.nodes["r2-s1"].caller.Do(c.ctx, cell, op)
	require.NoError(c.t, err)
	require.Equal(c.t, wire.Code_OK, result.Code, result.Detail)
	return result
}

// move takes a home from one cell to another. Frozen runs while neither serves it.
func (c *cluster) move(home string, from, to group.ID, epoch uint64, frozen func()) {
	step := func(cell group.ID, step *wire.MoveStep) {
		step.Home, step.Epoch = home, epoch
		c.do(cell, &wire.Operation{Kind: &wire.Operation_Move{Move: step}})
	}
	step(from, &wire.MoveStep{Step: wire.MoveStep_FREEZE, Target: uint64(to), TargetVoters: voters[to]})
	frozen()
	export := route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Export{Export: &wire.ExportQuery{Home: home}}}}
	answer, err := c.nodes["r2-s1"].caller.QueryCell(c.ctx, from, export)
	require.NoError(c.t, err)
	step(to, &wire.MoveStep{Step: wire.MoveStep_INSTALL, Page: answer.Page})
	step(from, &wire.MoveStep{Step: wire.MoveStep_FINISH})
}

// api is a plain gRPC client of a site, whose calls come from the identity.
func (c *cluster) api(site string, who auth.Identity) kestrelv1.OwnershipClient {
	conn, err := grpc.NewClient(c.addrFor(site, who), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	return kestrelv1.NewOwnershipClient(conn)
}

func (c *cluster) addrFor(site string, who auth.Identity) string {
	listener := c.listen()
	c.serve(c.nodes[site], listener, who)
	return listener.Addr().String()
}

// controller is a session of the client library, and the events that it has seen.
type controller struct {
	*client.Session
	client *client.Client
	t      *testing.T
	events chan client.Event
}

// open starts a controller. Unless it asks otherwise, its TTL outlasts any stall of a busy machine.
func (c *cluster) open(addr string, spec client.Controller, more ...string) *controller {
	library, err := client.Dial(append([]string{addr}, more...))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { library.Close() })
	k := &controller{client: library, t: c.t, events: make(chan client.Event, 1<<12)}
	spec.Notify = func(event client.Event) { k.events <- event }
	if spec.TTL == 0 {
		spec.TTL = limits.MaximumTTL
	}
	k.Session, err = library.Open(c.ctx, spec)
	require.NoError(c.t, err)
	return k
}

func (k *controller) hold(key, value string) *client.Lease {
	lease, err := k.TryAcquire(k.t.Context(), key)
	require.NoError(k.t, err)
	_, err = lease.Put(k.t.Context(), []byte(value))
	require.NoError(k.t, err)
	return lease
}

// awaitPush returns the next lease that the controller gets without asking.
func (k *controller) awaitPush() *client.Lease {
	k.t.Helper()
	for late := time.After(patience); ; {
		select {
		case event := <-k.events:
			if event.Kind == client.Granted && event.Lease.Pushed() {
				return event.Lease
			}
		case <-late:
			require.FailNow(k.t, "no grant was pushed")
		}
	}
}

func requireFailure(t *testing.T, reason kestrelv1.Failure_Reason, err error) *kestrelv1.Failure {
	t.Helper()
	details := status.Convert(err).Details()
	require.Len(t, details, 1, "error: %v", err)
	failure := details[0].(*kestrelv1.Failure)
	require.Equal(t, reason, failure.Reason, failure.Message)
	return failure
}

// awaitApplied returns once every voter of a cell has applied all that is committed.
func (c *cluster) awaitApplied(cell group.ID) {
	for _, site := range voters[cell] {
		request := route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{}}}}.Request(cell)
		request.Site = site
		_, err := c.nodes["r2-s1"].caller.Call(c.ctx, request)
		require.NoError(c.t, err)
	}
}
