package client

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/pipeline"
	"example.com/kestrel/internal/shared/presence"
)

// lingerTime is how long operations may take to finish on a node that the session has left.
const lingerTime = 3 * time.Second

// link is a session's streams to one node. If any of them fails, the session starts a new link.
type link struct {
	node      *node
	number    pipeline.Link
	life      context.Context
	stop      context.CancelFunc
	keepAlive keepAliveStream
	events    grpc.ServerStreamingClient[kestrelv1.EventsResponse]
	operate   grpc.BidiStreamingClient[kestrelv1.OperateRequest, kestrelv1.OperateResponse]
	// openHeader came with the answer that opened the session.
	openHeader metadata.MD
	// wake tells the sender that there are operations, or that the link is no longer current.
	wake chan struct{}
	// later wakes the sender for operations that it has held back. Unless laterAt is zero, it does so by then or has yet to be heeded.
	// The session's lock guards both.
	later   *time.Timer
	laterAt time.Time
	// moveTo carries the addresses that a stopping node names.
	moveTo chan []string
	// blocked is nudged when the node says that it can get no write through, for the silent cells and for the rest.
	blocked map[bool]chan struct{}
	// drafts belongs to the sender, and holds the writes of its next message.
	drafts []draft

	renewing
}

// connect opens the session on a node, with all that it knows of its cells. The context bounds only
// this call.
func (s *Session) connect(ctx context.Context, n *node) (_ *link, err error) {
	l := &link{node: n, wake: make(chan struct{}, 1), moveTo: make(chan []string, 1)}
	l.blocked = map[bool]chan struct{}{true: make(chan struct{}, 1), false: make(chan struct{}, 1)}
	l.later = time.AfterFunc(0, l.signal)
	s.mu.Lock()
	l.confirmed, l.answeredAt, l.opened = s.renewals.last, time.Now(), s.attached.Load()
	s.unlock()
	l.due = time.NewTimer(limits.RenewalPeriod)
	l.life, l.stop = context.WithCancel(s.life)
	ctx, cancel := context.WithTimeout(ctx, 2*connectPatience)
	defer cancel()
	disarm := context.AfterFunc(ctx, l.stop)
	defer func() {
		if !disarm() || err != nil {
			l.stop()
		}
	}()

	n.forRenewals().Connect()
	data, codec := kestrelv1.NewOwnershipClient(n.data), grpc.ForceCodecV2(kestrelv1.Codec{})
	var opened *kestrelv1.OpenSessionResponse
	isNew, atFirst := false, n.addr == s.client.listed[0]
	err = s.tell(ctx, func() (err error) {
		request := s.openRequest()
		if isNew = request.Site == ""; isNew && !atFirst {
			request.OwnSite, request.OwnAddress = s.client.ownNode()
		}
		opened, err = data.OpenSession(ctx, request, grpc.Header(&l.openHeader))
		return err
	})
	if err != nil {
		return nil, err
	}
	if isNew && atFirst {
		s.client.mu.Lock()
		s.client.firstSite, s.client.firstAddress = opened.Site, opened.OwnAddress
		s.client.mu.Unlock()
	}
	s.mu.Lock()
	if s.controller.TTL == 0 {
		// Open has yet to return. The session keeps this TTL even if the fleet's changes.
		s.controller.TTL = time.Duration(opened.TtlMs) * time.Millisecond
	}
	if isNew {
		s.ownSite, s.ownAddress = opened.OwnSite, opened.OwnAddress
	}
	s.site, s.readableKey = opened.Site, opened.ReadableKey
	s.cellsCheckFit.Store(opened.ChecksFit)
	s.noteNeighbours(n, opened.Neighbours)
	s.unlock()
	if l.keepAlive, err = kestrelv1.NewOwnershipClient(n.forRenewals()).KeepAlive(l.life, grpc.WaitForReady(true), codec); err != nil {
		return nil, err
	}
	if l.events, err = data.Events(l.life, &kestrelv1.EventsRequest{Session: s.token, BriefRepeats: true, ChecksApart: true}, codec); err != nil {
		return nil, err
	}
	if l.operate, err = data.Operate(l.life, codec); err != nil {
		return nil, err
	}
	return l, nil
}

func (s *Session) openRequest() *kestrelv1.OpenSessionRequest {
	s.mu.Lock()
	defer s.unlock()
	request := &kestrelv1.OpenSessionRequest{
		Session:    s.token,
		Name:       s.controller.Name,
		Site:       s.site,
		OwnSite:    s.ownSite,
		OwnAddress: s.ownAddress,
		Declines:   s.controller.Declines,
		Address:    s.controller.Address,
		TtlMs:      uint32(s.controller.TTL.Milliseconds()),
		Pool:       s.controller.Pool,
		Capacity:   uint32(s.controller.Capacity),
		Failback:   s.controller.Failback,
		Draining:   s.draining,
		SingleUse:  true,
	}
	if s.closing {
		request.Capacity = 0
	}
	if !s.controller.Delegates {
		request.Presence, _ = presence.Own()
	}
	for cell, a := range s.attachments {
		if !a.ended {
			request.Cursors = append(request.Cursors, &kestrelv1.Cursor{Cell: cell, Attachment: a.id, Position: a.position, Idle: a.idle()})
		}
	}
	for home := range s.moving {
		request.MovingHomes = append(request.MovingHomes, home)
	}
	return request
}

// run keeps the session linked to a node for as long as it lives.
func (s *Session) run(l *link) {
	defer s.shutDown()
	s.client.sessions.Store(s, nil)
	defer s.client.sessions.Delete(s)
	for l != nil {
		l = s.move(l, s.serve(l))
	}
}

// serve renews over a link until it fails, and returns the addresses that its node recommends.
func (s *Session) serve(l *link) (moveTo []string) {
	s.mu.Lock()
	s.pipeline.links++
	s.pipeline.link, l.number = l, s.pipeline.links
	if s.resumeStall(); s.attached.Load() != l.opened {
		s.reopen()
	}
	s.unlock()
	for _, stream := range []func(*link){s.readConfirmations, s.readEvents, s.readResults} {
		go stream(l)
	}
	go s.sendOperations(l)
	defer func() {
		s.mu.Lock()
		s.pipeline.link = nil
		if moveTo == nil {
			s.noteBreak(l)
		}
		s.unlock()
		l.signal()
		if moveTo == nil {
			l.stop()
		} else {
			time.AfterFunc(lingerTime, l.stop)
		}
	}()

	ctx, cancel := context.WithCancel(l.life)
	defer cancel()
	// Each of the three finds one node at most.
	better := make(chan *node, 3)
	for silent := range l.blocked {
		go s.escapeBlockedNode(ctx, l, silent, better)
	}
	if l.node.addr != s.client.listed[0] {
		go s.awaitFirstNode(ctx, l, better)
	}
	return s.keepAlive(l, better)
}

func (l *link) signal() { nudge(l.wake) }

// nudge wakes whoever waits on a channel with room for one, now or later.
func nudge(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// follow applies the messages of one of a link's streams under the session's lock. It stops when
// the link is replaced, because the next one continues from the cursors as they were then.
func follow[Message any](s *Session, l *link, receive func() (*Message, error), apply func(*Message)) {
	for {
		message, err := receive()
		s.mu.Lock()
		current := s.pipeline.link == l
		if current && err == nil {
			apply(message)
		}
		s.unlock()
		if !current {
			return
		}
		if err != nil {
			l.stop()
			return
		}
	}
}

func (s *Session) readEvents(l *link) {
	follow(s, l, l.events.Recv, func(response *kestrelv1.EventsResponse) {
		s.checkPath(l, int(response.GetCheckBytes()))
		if l.life.Err() == nil && !s.applyEvents(response) {
			l.stop()
		}
	})
}
