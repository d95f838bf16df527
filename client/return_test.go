package client_test

import (
	"context"
	"net"
	"testing"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
)

// opensAtFirst reports whether the client's next session goes to node a.
func (s *scene) opensAtFirst() (first bool) {
	s.Helper()
	session, err := s.client.Open(s.Context(), client.Controller{Name: "next"})
	s.is(err, nil)
	s.a.locked(func() { first = s.a.opened.GetName() == "next" })
	s.is(session.Close(s.Context()), nil)
	return first
}

func TestAClientReturnsToItsFirstNodeWithoutTheSessionThatLeftIt(t *testing.T) {
	for name, test := range map[string]struct{ first, other, returns bool }{
		"both serve":            {first: true, other: true, returns: true},
		"only the other serves": {other: true},
		"the cell is gone":      {returns: true},
	} {
		playAlone(t, func(s *scene) {
			s.a.say(&kestrelv1.RenewResponse{MoveTo: []string{"b:1"}})
			time.Sleep(time.Second)
			s.holds(s.moved(), "the session has not moved")
			s.is(s.session.Close(s.Context()), nil)
			s.a.locked(func() { s.a.readable = test.first })
			s.b.locked(func() { s.b.readable = test.other })
			time.Sleep(10 * time.Second)
			s.holds(s.opensAtFirst() == test.returns, "%s: the next session is at the wrong node", name)
		})
	}
}

func TestAnOpenThatItsCallerGaveUpMovesNoSession(t *testing.T) {
	play(t, client.Controller{}, []string{"a:1", "b:1"}, func(s *scene) {
		ctx, cancel := context.WithCancel(s.Context())
		cancel()
		_, err := s.client.Open(ctx, client.Controller{Name: "late"})
		s.is(err, client.ErrRefused)
		time.Sleep(2 * time.Second)
		s.holds(s.opensAtFirst(), "the next session is at the second node")
	})
}

// The first node's site may have been retired since, and a handoff looks for a session only near the site in its name.
func TestASessionHasTheSiteOfTheNodeThatOpenedIt(t *testing.T) {
	playAlone(t, func(s *scene) {
		s.a.say(&kestrelv1.RenewResponse{MoveTo: []string{"b:1"}})
		time.Sleep(time.Second)
		s.a.locked(func() { s.a.server.Stop() })
		next, err := s.client.Open(s.Context(), client.Controller{Name: "next"})
		s.is(err, nil)
		s.b.locked(func() { s.holds(s.b.opened.GetName() == "next", "the session is not at the neighbour") })
		s.holds(next.Site() == "other", "the site is %q", next.Site())
	})
}

func TestAnOpenThatWasNotAnsweredDoesNotKeepTheSessionFromThatNode(t *testing.T) {
	playAlone(t, func(s *scene) {
		c, err := client.Dial([]string{"a:1", "b:1"}, client.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			return map[string]*scriptedNode{"a:1": s.a, "b:1": s.b}[addr].listener.DialContext(ctx)
		}))
		s.is(err, nil)
		defer c.Close()
		s.a.locked(func() { s.a.openTakes = 4 * time.Second })
		_, err = c.Open(s.Context(), client.Controller{Name: "next"})
		s.is(err, nil)
		time.Sleep(5 * time.Second)
		s.a.locked(func() { s.a.openTakes, s.a.opened = 0, nil })
		s.b.server.Stop()
		time.Sleep(time.Second)
		s.a.locked(func() {
			s.holds(s.a.opened.GetName() == "next" && !s.a.opened.Guest, "the first node has not taken the session")
		})
	})
}

func TestASessionOpensAtTheFirstNodeAsSoonAsThatServes(t *testing.T) {
	for _, serves := range []bool{true, false} {
		playAlone(t, func(s *scene) {
			s.b.locked(func() { s.b.readable = true })
			s.a.say(&kestrelv1.RenewResponse{MoveTo: []string{"b:1"}})
			time.Sleep(time.Second)
			s.holds(s.moved(), "the session has not moved")
			s.a.locked(func() { s.a.readable = serves })
			s.holds(s.opensAtFirst() == serves, "the first node serves: %v, and the next session is at the wrong one", serves)
		})
	}
}

func TestAFirstNodeThatIsSlowToOpenASessionLeavesTheNeighbourItsTime(t *testing.T) {
	playAlone(t, func(s *scene) {
		s.a.say(&kestrelv1.RenewResponse{MoveTo: []string{"b:1"}})
		time.Sleep(time.Second)
		s.a.locked(func() { s.a.readable, s.a.openTakes = true, 2*time.Second })
		ctx, cancel := context.WithTimeout(s.Context(), 400*time.Millisecond)
		defer cancel()
		next, err := s.client.Open(ctx, client.Controller{Name: "next"})
		s.is(err, nil)
		s.holds(next.Site() == "other", "the site is %q", next.Site())
		s.a.locked(func() { s.a.openTakes = 0 })
		time.Sleep(2 * time.Second)
	})
}
