package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	minTokenBytes = 16
	maxTokenBytes = 128
	// maxAddressBytes has room for the longest host name, with a port and a scheme.
	maxAddressBytes = 512
	// maxSessions is how many sessions a node serves. One identity can have two thirds of them.
	maxSessions = 6144
	// maxCarried bounds the cursors, and the moving homes, that a session may present.
	maxCarried = 4096
)

// caller is who makes a call, and under which session if any.
type caller struct {
	auth.Identity
	name  string
	token string
	// connection is the address that the call came from.
	connection string
	remote     net.Addr
	share      *inflow.Share
	// session is derived from the identity and the token, so that nobody can use another's.
	session uint64
	// mask keeps the request IDs of different sessions apart.
	mask uint64
}

func newCaller(ctx context.Context, token string) caller {
	identity := auth.From(ctx)
	who := caller{Identity: identity, name: identity.String(), token: token, share: inflow.ShareOf(ctx)}
	if from, known := peer.FromContext(ctx); known {
		who.connection, who.remote = from.Addr.String(), from.Addr
	}
	if token != "" {
		sum := sha256.Sum256([]byte(who.name + "\x00" + token))
		who.session, who.mask = binary.LittleEndian.Uint64(sum[:])|1, binary.LittleEndian.Uint64(sum[8:])
	}
	return who
}

// operation starts an operation of the caller. Unless it is signed, the router draws its ID.
func (c caller) operation() *wire.Operation {
	return &wire.Operation{Identity: c.name, Session: c.session}
}

// signUnder gives an operation an ID that also depends on its scope, which no other session has: a write's or release's
// fence, or the opening that an acquire comes through. So a session that has the token of a closed one, and counts its
// requests alike, is not answered from that one's receipts.
func (c caller) signUnder(op *wire.Operation, requestID, scope uint64) {
	op.Identity, op.Session = c.name, c.session
	if c.session != 0 && requestID != 0 {
		op.Id = c.operationID(requestID, scope)
	}
}

func (c caller) operationID(requestID, scope uint64) uint64 {
	const spread = 0xd1342543de82ef95
	return (requestID ^ c.mask) + scope*spread
}

func noSession(why string) failure.Error { return failure.New(kestrelv1.Failure_NO_SESSION, "%s", why) }

var errNotOpen = noSession("the session is not open on this node")

func (g *Server) session(who caller) (*session, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if s := g.sessions[who.session]; s != nil && s.who.name == who.name && s.who.token == who.token {
		s.certify(who)
		return s, nil
	}
	return nil, errNotOpen
}

func (g *Server) allSessions() []*session {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Collect(maps.Values(g.sessions))
}

// OpenSession implements kestrelv1.OwnershipServer.
func (g *Server) OpenSession(ctx context.Context, request *kestrelv1.OpenSessionRequest) (*kestrelv1.OpenSessionResponse, error) {
	g.nameNode(ctx)
	who := newCaller(ctx, cmp.Or(request.Session, rand.Text()))
	if err := who.MayControl(); err != nil {
		return nil, failure.Of(err)
	}
	controller := &wire.Controller{
		Name:     cmp.Or(request.Name, who.Name),
		Site:     cmp.Or(request.Site, g.config.Site),
		TtlMs:    cmp.Or(request.TtlMs, uint32(g.config.Topology().Settings.SessionTTL().Milliseconds())),
		Pool:     request.Pool,
		Failback: request.Failback,
		Declines: request.Declines,
		Address:  request.Address,
		OwnSite:  g.ownSite(request),
	}
	controller.OwnAddress, controller.AddressUnlisted = g.ownAddress(request, controller)
	if err := g.checkOpen(who, controller, request); err != nil {
		return nil, err
	}
	if err := g.checkUnverified(who, len(request.Cursors)); err != nil {
		return nil, err
	}
	mark, err := g.incarnation(ctx)
	if err != nil {
		return nil, err
	}
	moving := int64(len(request.MovingHomes))
	if !g.presented.Take(who.name, moving) {
		return nil, failure.New(kestrelv1.Failure_REFUSED, "this identity's sessions have their share of the %d moving homes that a node takes", maxPresented)
	}
	s, err := g.admit(who, controller, mark, request)
	if err != nil {
		g.presented.Give(who.name, moving)
		return nil, err
	}
	s.resume(request)
	g.metrics.opened(request)
	g.changed.Notify()
	return &kestrelv1.OpenSessionResponse{
		Session:         who.token,
		ChecksFit:       g.hasFormat8(),
		Site:            controller.Site,
		OwnSite:         controller.OwnSite,
		OwnAddress:      s.controller.OwnAddress,
		TtlMs:           controller.TtlMs,
		RenewalPeriodMs: uint32(limits.RenewalPeriod.Milliseconds()),
		Alternatives:    s.alternatives(),
		Neighbours:      s.inTurn(g.neighbours()),
		ReadableKey:     readableKey(who.Identity, controller.Site, g.config.Caller.Table()),
	}, nil
}

// ownSite is the site for which this node stands in as it opens a session, or empty. One that has been retired does not count.
func (g *Server) ownSite(request *kestrelv1.OpenSessionRequest) string {
	if request.Site != "" || request.OwnSite+request.OwnAddress == "" {
		return request.OwnSite
	}
	for site := range g.config.Topology().Sites() {
		if site.Name != g.config.Site && (site.Name == request.OwnSite || request.OwnSite == "" && site.Addr == request.OwnAddress) {
			return site.Name
		}
	}
	return ""
}

// ownAddress is that of the controller's own node. It is the topology's, unless the client names one that this does not have.
func (g *Server) ownAddress(request *kestrelv1.OpenSessionRequest, controller *wire.Controller) (address string, unlisted bool) {
	site, listed := g.config.Topology().Site(controller.BaseSite())
	carried, resolved := request.Site != "", controller.OwnSite != "" || request.OwnSite == g.config.Site
	if request.OwnAddress != "" && (carried || !resolved) {
		return request.OwnAddress, listed && site.Addr != request.OwnAddress
	}
	return site.Addr, false
}

// sameTerms reports whether an open session has the description with which it is opened again. The address does not count:
// for a client that does not send it back, it changes with the topology.
func sameTerms(open, again *wire.Controller) bool {
	again = proto.CloneOf(again)
	again.OwnAddress, again.AddressUnlisted = open.OwnAddress, open.AddressUnlisted
	return proto.Equal(open, again)
}

func (g *Server) checkOpen(who caller, controller *wire.Controller, request *kestrelv1.OpenSessionRequest) error {
	switch {
	case len(who.token) < minTokenBytes || len(who.token) > maxTokenBytes:
		return failure.Invalid("session token is %d bytes; it must be %d to %d", len(who.token), minTokenBytes, maxTokenBytes)
	case len(request.Cursors) > maxCarried || len(request.MovingHomes) > maxCarried:
		return failure.Invalid("a session carries at most %d cursors and moving homes", maxCarried)
	case strings.Contains(controller.Name, "@"):
		return failure.Invalid("a controller's name may not hold \"@\"")
	case len(request.OwnAddress) > maxAddressBytes:
		return failure.Invalid("the own node's address is %d bytes; the limit is %d", len(request.OwnAddress), maxAddressBytes)
	case request.Capacity > 0 && request.Pool == "":
		return failure.Invalid("a capacity needs a pool")
	case request.Address != "" && !g.hasFormat8():
		return g.needsFormat8("a controller's address")
	}
	for _, cursor := range request.Cursors {
		if !group.ID(cursor.Cell).IsCell() || cursor.Attachment == 0 {
			return failure.Invalid("cursor of cell %d, attachment %d, is not one that a node gave", cursor.Cell, cursor.Attachment)
		}
	}
	problems := []error{
		limits.Name("controller name", controller.Name), limits.Name("site", controller.Site), limits.Name("pool", controller.Pool),
		limits.Address(controller.Address), limits.Name("site", controller.OwnSite), limits.TTL(time.Duration(controller.TtlMs) * time.Millisecond),
	}
	for _, home := range request.MovingHomes {
		problems = append(problems, limits.Name("home", home))
	}
	return failure.OfInput(problems...)
}

// admit finds or makes a session. One that is attached to cells may have leases to lose, so it may use
// the room that is kept from others.
func (g *Server) admit(who caller, controller *wire.Controller, mark incarnation, request *kestrelv1.OpenSessionRequest) (*session, error) {
	attached := len(request.Cursors) > 0
	g.mu.Lock()
	defer g.mu.Unlock()
	s, held := g.sessions[who.session], &connections{}
	if s != nil {
		held = s.connections
	}
	switch {
	// A parting session says that it has moved, and need not be waited for.
	case g.leaving.Err() != nil && (s == nil || !request.Parting):
		return nil, noSession("this node is stopping")
	case s != nil && (s.who.name != who.name || s.who.token != who.token || !sameTerms(s.controller, controller)):
		return nil, failure.Invalid("the session is open with another name, site, TTL, pool, address, failback or declines")
	case !held.open(who, attached || s != nil, request):
		return nil, errNoConnections
	case s != nil:
		s.certify(who)
		return s, nil
	case !attached && !who.share.HasSpare():
		held.end()
		return nil, failure.New(kestrelv1.Failure_REFUSED, "this client has as many sessions as its share of the node's memory allows; the rest is kept for those of a node that fails")
	case !g.seats.Take(who.name, 1):
		held.end()
		return nil, failure.New(kestrelv1.Failure_REFUSED, "this identity has its share of the %d sessions that a node serves", maxSessions)
	}
	s = newSession(g, who, controller, mark, held)
	s.company = len(g.sessions)
	g.sessions[who.session] = s
	g.config.Renewals.Open(who.session, time.Duration(controller.TtlMs)*time.Millisecond, controller.Site, s.confirmed)
	return s, nil
}

// forget drops a session from this node. Its cells expire it unless another node renews it.
func (g *Server) forget(s *session) { g.drop(s, g.config.Renewals.Close) }

// drop leaves a later session with the same token alone.
func (g *Server) drop(s *session, stopRenewing func(session uint64)) {
	s.close()
	s.connections.end()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.sessions[s.who.session] == s {
		delete(g.sessions, s.who.session)
		g.seats.Give(s.who.name, 1)
		stopRenewing(s.who.session)
	}
}
