package client

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

// A neighbour is left for the next when so many renewals in a row have had no answer.
const nextNeighbourAfter = neighbourAfter + 1

// neighbour renews a session through a second node, which does nothing else for it.
type neighbour struct {
	cancel context.CancelFunc
	// renewals holds the newest that has yet to be sent.
	renewals chan *kestrelv1.RenewRequest
	host     atomic.Pointer[node]
}

// stop returns the node at which the session was last a guest, if any. The neighbour may be nil.
func (n *neighbour) stop() *node {
	if n == nil {
		return nil
	}
	n.cancel()
	return n.host.Load()
}

func (n *neighbour) renew(request *kestrelv1.RenewRequest) {
	select {
	case <-n.renewals:
	default:
	}
	n.renewals <- request
}

// callNeighbour renews through each of the nodes in turn, for as long as that one answers.
func (s *Session) callNeighbour(addrs []string) *neighbour {
	ctx, cancel := context.WithCancel(s.life)
	second := &neighbour{cancel: cancel, renewals: make(chan *kestrelv1.RenewRequest, 1)}
	go func() {
		for i := 0; ctx.Err() == nil; i++ {
			if n, err := s.client.node(addrs[i%len(addrs)]); err == nil {
				s.renewAsGuest(ctx, n, second)
			}
			sleep.For(ctx, redialPause)
		}
	}()
	return second
}

// neighbourPatience is how many renewals a neighbour may take to answer.
func (s *Session) neighbourPatience() int64 {
	s.mu.Lock()
	defer s.unlock()
	return int64(nextNeighbourAfter + s.extraRenewals())
}

// openAsGuest tells a neighbour of the session's attachments, and returns how many it had had by then.
func (s *Session) openAsGuest(ctx context.Context, api kestrelv1.OwnershipClient) (attached uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(s.neighbourPatience())*limits.RenewalPeriod)
	defer cancel()
	attached = s.attached.Load()
	request := s.openRequest()
	request.Guest, request.Capacity, request.MovingHomes = true, 0, nil
	_, err = api.OpenSession(ctx, request)
	return attached, err
}

func (s *Session) renewAsGuest(ctx context.Context, n *node, second *neighbour) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	api := kestrelv1.NewOwnershipClient(n.control)
	attached, err := s.openAsGuest(ctx, api)
	if err != nil {
		return
	}
	second.host.Store(n)
	stream, err := api.KeepAlive(ctx, grpc.ForceCodecV2(kestrelv1.Codec{}))
	if err != nil {
		return
	}
	var unanswered atomic.Int64
	go func() {
		defer cancel()
		for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
			unanswered.Store(0)
			s.mu.Lock()
			for _, confirmation := range response.Confirmations {
				s.confirm(confirmation)
				s.guestConfirmed = max(s.guestConfirmed, confirmation.Sequence)
			}
			s.unlock()
		}
	}()
	for {
		select {
		case request := <-second.renewals:
			if unanswered.Add(1) > s.neighbourPatience() || stream.Send(request) != nil {
				return
			}
			if attached != s.attached.Load() {
				if attached, err = s.openAsGuest(ctx, api); err != nil {
					return
				}
			}
		case <-ctx.Done():
			return
		}
	}
}
