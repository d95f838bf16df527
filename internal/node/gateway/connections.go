package gateway

import (
	"sync/atomic"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/node/inflow"
)

// A client has one connection for its sessions' events and operations, and one for their renewals, for which
// the first reserves a place. A guest has only the second.
const clientPlaces, guestPlaces = 2, 1

var errNoConnections = failure.New(kestrelv1.Failure_REFUSED,
	"sessions have this identity's share of the node's connections; let them share clients, or give the node more memory or descriptors")

// connections keeps a session's connections from being closed for lack of seats.
type connections struct {
	served, renewed inflow.Pin
	// parting says that the session has left, and no lease depends on this node.
	parting atomic.Bool
}

// open reports whether there is a seat for the session's client. One that may have leases to lose gets the seats that are kept from others.
func (c *connections) open(who caller, urgent bool, request *kestrelv1.OpenSessionRequest) bool {
	if c.parting.Store(request.Guest && request.Parting); c.parting.Load() {
		c.release()
		return true
	}
	places, need := clientPlaces, inflow.CanWait
	if request.Guest {
		places = guestPlaces
	}
	if urgent {
		need = inflow.Urgent
	}
	return c.served.Move(who.remote, places, need)
}

// follow notes where the events go. As in renew, only a client that uses more than its places can find no seat, and it is served without a pin.
func (c *connections) follow(who caller) { c.served.Move(who.remote, clientPlaces, inflow.Urgent) }

func (c *connections) renew(who caller) {
	if !c.parting.Load() {
		c.renewed.Move(who.remote, 0, inflow.Urgent)
	}
}

func (c *connections) release() {
	c.served.Release()
	c.renewed.Release()
}

func (c *connections) end() {
	c.served.End()
	c.renewed.End()
}

// visitOver reports whether the session is a guest that has stopped renewing here. Others that move may need its place at once.
func (s *session) visitOver(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.guest.Load() && now.Sub(s.renewedAt) > liveFor
}
