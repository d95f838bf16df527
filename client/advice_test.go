package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
)

// playAmong is play where some addresses are other names of the two nodes, and any further one is down.
func playAmong(t *testing.T, ttl time.Duration, listed []string, names map[string]string, script func(*scene)) {
	playThrough(t, client.Controller{TTL: ttl}, listed, func(ctx context.Context, addr string, dial dialer) (net.Conn, error) {
		if names[addr] == "" {
			return nil, syscall.ECONNREFUSED
		}
		return dial(ctx, names[addr])
	}, script)
}

func TestASecondListedAddressDoesNotHideWhatNodesAdvise(t *testing.T) {
	for _, advice := range []*kestrelv1.RenewResponse{{MoveTo: []string{"b:1"}}, {Neighbours: []string{"b:1"}}} {
		playAmong(t, 0, []string{"a:1", "down:1"}, map[string]string{"a:1": "a:1", "b:1": "b:1"}, func(s *scene) {
			s.a.say(advice)
			s.a.server.Stop()
			time.Sleep(time.Second)
			s.holds(s.moved(), "the session has not followed %v", advice)
		})
	}
}

func TestASessionWhoseRefugeDiesGoesToAnotherThatItKnowsOf(t *testing.T) {
	for _, test := range []struct{ refuges, neighbours []string }{
		{refuges: []string{"b:1", "c:1"}},
		{refuges: []string{"b:1"}, neighbours: []string{"c:1"}},
	} {
		var firstStopped atomic.Bool
		playThrough(t, client.Controller{}, []string{"a:1"}, func(ctx context.Context, addr string, dial dialer) (net.Conn, error) {
			if addr == "c:1" {
				return dial(ctx, "a:1")
			}
			if addr == "a:1" && firstStopped.Load() {
				return nil, syscall.ECONNREFUSED
			}
			return dial(ctx, addr)
		}, func(s *scene) {
			s.a.say(&kestrelv1.RenewResponse{MoveTo: test.refuges})
			time.Sleep(time.Second)
			s.b.say(&kestrelv1.RenewResponse{Neighbours: test.neighbours})
			// From here on the first scripted node plays c.
			firstStopped.Store(true)
			s.a.restart()
			s.a.locked(func() { s.a.opened = nil })
			s.b.server.Stop()
			time.Sleep(time.Second)
			s.a.locked(func() { s.holds(s.a.opened != nil && !s.a.opened.Guest, "the session has no node: %+v", test) })
		})
	}
}

func TestADismissedSessionEarnsMoreTimeOnlyIfItsTTLIsShort(t *testing.T) {
	for ttl, stalled := range map[time.Duration]bool{3 * time.Second: false, 10 * time.Second: true} {
		playAmong(t, ttl, []string{"a:1"}, map[string]string{"a:1": "a:1"}, func(s *scene) {
			s.a.locked(func() { s.a.openTakes = 3 * time.Second })
			s.a.say(&kestrelv1.RenewResponse{MoveTo: []string{"down:1"}})
			time.Sleep(time.Second)
			var last *kestrelv1.RenewRequest
			s.a.locked(func() { last, s.a.openTakes = s.a.lastAlone, 0 })
			time.Sleep(3 * time.Second)
			s.holds(last != nil && last.Stalled == stalled, "with a TTL of %v its renewal was %v", ttl, last)
		})
	}
}
