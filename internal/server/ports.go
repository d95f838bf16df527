package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/netip"
	"path"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"

	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/socket"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/node/jsonapi"
	"example.com/kestrel/internal/process/budget"
	"example.com/kestrel/internal/shared/buffers"
)

const (
	// maxStreams bounds the calls in progress on one client connection; more wait in the client.
	maxStreams = 4096

	handshakeTimeout = 10 * time.Second
	httpIdleTimeout  = 2 * time.Minute
	// clientPatience is how long a client's machine may be silent, or take none of what waits for it.
	clientPatience = time.Minute
	// With too many connections, one that has carried nothing for this long makes way for a new one.
	idleAfter = time.Second
	// drainTimeout is how long calls may finish at shutdown. Streams never do.
	drainTimeout = 250 * time.Millisecond
)

// ports are the listeners for clients. That for health is nil unless it is configured.
type ports struct {
	grpc, http, health net.Listener
	// crowd has the connections of the first two.
	crowd *inflow.Crowd
}

// openPorts binds the client ports, so that a taken one stops the node before it touches its data.
func (n *Node) openPorts() (err error) {
	crowd := inflow.NewCrowd(budget.ClientConnections(), idleAfter)
	n.ports.crowd = crowd
	n.Metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "kestrel_client_connections_dropped_total", Help: "Client connections that were closed because the node had too many.",
	}, func() float64 { return float64(crowd.Dropped()) }))
	if n.ports.grpc, err = n.listen(crowd, bindAddr(n.Config.Listen.Addr, n.Site.Addr)); err != nil {
		return err
	}
	if n.ports.http, err = n.listen(crowd, bindAddr(n.Config.Listen.HTTPAddr, n.Site.HTTPAddr)); err != nil {
		return err
	}
	if addr := n.Config.Listen.HealthAddr; addr != "" {
		if n.ports.health, err = n.listen(inflow.NewCrowd(probeConnections, idleAfter), addr); err != nil {
			return err
		}
	}
	credentials := auth.Plain(auth.Anyone)
	if n.Config.Lab.PlainClients {
		n.Log.Warn("clients need no identity: lab.plain_clients is set")
	} else {
		credentials = auth.TLS(n.gate.Config("h2"), n.identify)
	}
	n.GRPC = jsonapi.Wrap(n.HTTP, inflow.NewServer(
		inflow.NewMeter(budget.Bytes(budget.Arriving), budget.CallBytes(), budget.MessageBytes()), &n.codec, credentials,
		experimental.BufferPool(buffers.Pool{}),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.MaxConcurrentStreams(maxStreams),
		// gRPC's pings compare wall clocks, and would drop healthy clients after a step back. The
		// kernel's keep-alive finds vanished ones.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: math.MaxInt64}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	))
	calls := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "kestrel_client_calls_total", Help: "Calls and streams that clients have begun over gRPC, by method.",
	}, []string{"method"})
	n.Metrics.MustRegister(calls)
	n.GRPC.Began = func(method string) { calls.WithLabelValues(path.Base(method)).Inc() }
	if !n.Config.Lab.PlainClients {
		n.ports.grpc = n.gate.Listener(n.ports.grpc)
		n.ports.http = tls.NewListener(n.gate.Listener(n.ports.http), n.gate.Config("h2", "http/1.1"))
	}
	return nil
}

func (n *Node) listen(crowd *inflow.Crowd, addr string) (net.Listener, error) {
	listener, err := socket.Listen(addr, clientPatience)
	if err != nil {
		return nil, bindError(err)
	}
	n.OnStop(func() { listener.Close() })
	return crowd.Listener(listener), nil
}

func bindError(err error) error {
	return fmt.Errorf("%w (the config's listen section sets the addresses to bind)", err)
}

// bindAddr chooses what to bind for an advertised address. A host name stands for every interface,
// because a machine often resolves its own name to loopback.
func bindAddr(configured, advertised string) string {
	if configured != "" {
		return configured
	}
	host, port, _ := net.SplitHostPort(advertised)
	if _, err := netip.ParseAddr(host); err == nil || host == "localhost" {
		return advertised
	}
	return ":" + port
}

// serve starts accepting. It comes last, so that shutdown turns clients away first.
func (n *Node) serve() {
	n.transport.Start()
	if n.ports.health != nil {
		n.serveProbes(n.ports.health)
	}
	web := &http.Server{
		ConnContext:       withPeer,
		ConnState:         n.identifyActive,
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       httpIdleTimeout,
		ErrorLog:          slog.NewLogLogger(n.Log.Handler(), slog.LevelDebug),
	}
	metered := n.GRPC.Guard(web)
	web.Handler = n.authenticated(metered(http.NewCrossOriginProtection().Handler(n.HTTP)))
	go func() {
		if err := web.Serve(n.ports.http); !errors.Is(err, http.ErrServerClosed) {
			n.Fail(err)
		}
	}()
	go func() {
		if err := n.GRPC.Serve(n.ports.grpc); err != nil {
			n.Fail(err)
		}
	}()
	n.OnStop(func() {
		ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
		defer cancel()
		if web.Shutdown(ctx) != nil {
			web.Close()
		}
		context.AfterFunc(ctx, func() {
			// gRPC would wait out the handshake of a connection that says nothing.
			n.ports.grpc.Close()
			n.ports.crowd.Disperse()
			n.GRPC.Stop()
		})
		n.GRPC.GracefulStop()
	})
}

// withPeer lets a handler tell HTTP connections apart, and close one, as it does gRPC's.
func withPeer(ctx context.Context, conn net.Conn) context.Context {
	return peer.NewContext(ctx, &peer.Peer{Addr: conn.RemoteAddr(), LocalAddr: struct {
		net.Addr
		io.Closer
	}{conn.LocalAddr(), conn}})
}

// identifyActive counts an HTTP connection to its identity as soon as it is used.
func (n *Node) identifyActive(conn net.Conn, state http.ConnState) {
	if state != http.StateActive {
		return
	}
	inflow.Identify(conn, func() (string, bool) {
		caller := auth.Anyone
		if secured, isTLS := conn.(*tls.Conn); isTLS {
			caller, _ = n.gate.Identify(secured.ConnectionState())
		}
		return caller.InCrowd()
	})
}

// authenticated puts the caller's identity into each request's context.
func (n *Node) authenticated(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller := auth.Anyone
		if !n.Config.Lab.PlainClients {
			var err error
			if caller, err = n.caller(*r.TLS, r.RemoteAddr); err != nil {
				http.Error(w, err.Error(), http.StatusUnauthorized)
				return
			}
		}
		next.ServeHTTP(w, r.WithContext(auth.With(r.Context(), caller)))
	})
}
