package client

// A session whose node is late renews through a neighbour as well, as its guest. All nodes may be late at once, for want
// of processor time. So each is asked once and then waited for: no visit is given up or repeated because it is slow.

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"example.com/kestrel/api/kestrelv1"
)

const (
	// A further neighbour is called when the host has left so many renewals unanswered.
	nextNeighbourAfter = neighbourAfter + 1
	// One that has yet to take the guest has one renewal's time for that, and this share of the session's patience.
	headStartShare = 4
)

// visits is a session's stays as a guest. The session's lock guards it and them.
type visits struct {
	session *Session
	life    context.Context
	stop    context.CancelFunc
	made    []*visit
	// host is the one that gets the renewals, or nil. Unsent is the newest that has found none.
	host   *visit
	unsent *kestrelv1.RenewRequest
	// news, if set, is called when a host names an attachment that the session did not know. The session is then there for nothing else.
	news func()
}

// visit is a stay at one node.
type visit struct {
	addr string
	// called is set at once, and node once that has taken the guest.
	called, node *node
	// renewals holds the newest that has yet to be sent.
	renewals chan *kestrelv1.RenewRequest
	// owed counts the renewals that it has been given since its last word, or for which it has not been open.
	owed int
	// failedAt is when it was refused or broke, or zero.
	failedAt time.Time
}

func (s *Session) newVisits(news func()) *visits {
	vs := &visits{session: s, news: news}
	vs.life, vs.stop = context.WithCancel(s.life)
	return vs
}

// end returns the node at which the session was last a guest, if any. The visits may be nil.
func (vs *visits) end() *node {
	if vs == nil {
		return nil
	}
	vs.session.mu.Lock()
	defer vs.session.unlock()
	vs.stop()
	if vs.host == nil {
		return nil
	}
	return vs.host.node
}

// hostFirst puts the host before the other addresses, since it has the session's permits already. The visits may be nil.
func (vs *visits) hostFirst(addrs []string) []string {
	if vs == nil {
		return addrs
	}
	vs.session.mu.Lock()
	defer vs.session.unlock()
	if vs.host == nil {
		return addrs
	}
	first := max(slices.Index(addrs, vs.host.addr), 0)
	return slices.Concat(addrs[first:], addrs[:first])
}

// renew sends a renewal through one of the nodes.
func (vs *visits) renew(request *kestrelv1.RenewRequest, addrs []string) {
	s := vs.session
	s.mu.Lock()
	defer s.unlock()
	answers := func(v *visit) bool {
		return v != nil && v.node != nil && v.owed < nextNeighbourAfter+vs.extraRenewals(v)
	}
	if !answers(vs.host) {
		if i := slices.IndexFunc(vs.made, answers); i >= 0 {
			vs.host = vs.made[i]
		} else {
			vs.callMore(addrs)
		}
	}
	vs.unsent = request
	vs.flush()
}

// extraRenewals is how many more than usual a neighbour may leave unanswered. Once the own node no longer keeps the leases,
// there is time for that only if the neighbour is known to run.
func (vs *visits) extraRenewals(v *visit) int {
	if l := vs.session.pipeline.link; l != nil && l.spentGrace() && !v.called.runs() {
		return 0
	}
	return vs.session.extraRenewals()
}

// callMore calls as many nodes again as have been called, since a TTL has no room for silent ones to be tried one by one.
// Five neighbours are called at the first, second, third, third and fourth renewal, or further apart where nodes have been slow.
func (vs *visits) callMore(addrs []string) {
	s, awaited := vs.session, false
	for _, v := range vs.made {
		switch {
		case v.node != nil:
		case v.failedAt.IsZero():
			v.owed++
			awaited = awaited || v.owed <= vs.extraRenewals(v)/headStartShare
		case time.Since(v.failedAt) >= s.patience.Extra():
			v.failedAt = time.Time{}
			go vs.stay(v)
		}
	}
	if awaited {
		return
	}
	most := max(2*len(vs.made), 1)
	for _, addr := range addrs {
		called := slices.ContainsFunc(vs.made, func(v *visit) bool { return v.addr == addr })
		if !called && len(vs.made) < most {
			v := &visit{addr: addr, renewals: make(chan *kestrelv1.RenewRequest, 1)}
			vs.made = append(vs.made, v)
			go vs.stay(v)
		}
	}
}

// flush gives the host the newest renewal, in place of any that has yet to leave.
func (vs *visits) flush() {
	if vs.host == nil || vs.unsent == nil {
		return
	}
	select {
	case <-vs.host.renewals:
	default:
	}
	vs.host.renewals <- vs.unsent
	vs.host.owed++
	vs.unsent = nil
}

// stay makes a visit, until it fails or all end.
func (vs *visits) stay(v *visit) {
	s := vs.session
	ctx, cancel := context.WithCancel(vs.life)
	defer cancel()
	defer vs.noteOpen(v, nil)
	n, err := s.client.node(v.addr)
	if err != nil {
		return
	}
	s.mu.Lock()
	v.called = n
	s.unlock()
	api, parting := kestrelv1.NewOwnershipClient(n.forRenewals()), vs.news != nil
	attached, err := s.openAsGuest(ctx, api, parting)
	if err != nil {
		return
	}
	stream, err := api.KeepAlive(ctx, grpc.ForceCodecV2(kestrelv1.Codec{}))
	if err != nil {
		return
	}
	go func() {
		defer cancel()
		for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
			vs.hear(v, response)
		}
	}()
	vs.noteOpen(v, n)
	for err == nil {
		select {
		case request := <-v.renewals:
			err = stream.Send(request)
			if err == nil && attached != s.attached.Load() {
				attached, err = s.openAsGuest(ctx, api, parting)
			}
		case <-ctx.Done():
			return
		}
	}
}

// noteOpen says that a node has taken the guest, or with nil that the visit has failed.
func (vs *visits) noteOpen(v *visit, at *node) {
	vs.session.mu.Lock()
	defer vs.session.unlock()
	v.node = at
	if at == nil {
		v.failedAt = time.Now()
		if vs.host == v {
			vs.host = nil
		}
		return
	}
	v.owed = 0
	if vs.host == nil {
		vs.host = v
		vs.flush()
	}
}

func (vs *visits) hear(v *visit, response *kestrelv1.RenewResponse) {
	s := vs.session
	s.mu.Lock()
	defer s.unlock()
	if vs.news == nil {
		s.noteSlow(response)
		s.guestHeardAt = time.Now()
		if v.owed > 0 && v.owed <= neighbourAfter && !response.OnlySlow {
			s.guestPromptAt = s.guestHeardAt
		}
	}
	v.owed = 0
	known := s.attached.Load()
	for _, confirmation := range response.Confirmations {
		s.confirm(confirmation)
		s.guestConfirmed = max(s.guestConfirmed, confirmation.Sequence)
	}
	if vs.news != nil && s.attached.Load() != known {
		vs.news()
	}
}

// openAsGuest tells a neighbour of the session's attachments, and returns how many it had had by then.
func (s *Session) openAsGuest(ctx context.Context, api kestrelv1.OwnershipClient, parting bool) (attached uint64, err error) {
	attached = s.attached.Load()
	request := s.openRequest()
	request.Guest, request.Parting, request.Capacity, request.MovingHomes = true, parting, 0, nil
	_, err = api.OpenSession(ctx, request)
	return attached, err
}
