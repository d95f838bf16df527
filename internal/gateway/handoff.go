package gateway

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/group"
	"example.com/kestrel/internal/limits"
	"example.com/kestrel/internal/route"
	"example.com/kestrel/internal/transport"
	"example.com/kestrel/internal/wire"
)

const (
	// An invitation is sent up to invitationTries times, invitationPeriod apart.
	invitationPeriod = 1500 * time.Millisecond
	invitationTries  = 3
	// secondTry turns the ID of a handoff into that of its second try, the same in every retry.
	secondTry = 0x9e3779b97f4a7c15
)

func (g *Server) release(who caller, request *kestrelv1.ReleaseRequest, deadline time.Time, finish finisher) (*route.Operation, error) {
	home, err := who.home(request.GetKey())
	if err != nil {
		return nil, err
	}
	if err := checkSuccessor(request.To); err != nil {
		return nil, err
	}
	if request.To != "" && request.ToPool {
		return nil, invalidf("a record goes to a controller or to its pool, not both")
	}
	attempt := func(salt uint64) *route.Operation {
		body := who.operation(request.RequestId)
		if body.Id != 0 {
			body.Id += salt
		}
		body.Retry = request.Retry
		body.Kind = &wire.Operation_Release{Release: &wire.Release{Key: request.Key, Fence: request.Fence, To: request.To, ToPool: request.ToPool}}
		op := simple(body, home, request.Key, finish)
		op.Deadline = deadline
		return op
	}
	first := attempt(0)
	report := first.Done
	first.Done = func(cell group.ID, result *wire.Result, err error) {
		if err != nil || result.Code != wire.Code_NO_TARGET {
			report(cell, result, err)
			return
		}
		go func() {
			// The second try goes out even if nobody accepted: in a retry it finds the receipt of
			// a second try that has already applied.
			g.invite(request.To, home, request.Key, deadline)
			g.config.Caller.Submit(attempt(secondTry))
		}()
	}
	return first, nil
}

func checkSuccessor(to string) error {
	name, site, placed := strings.Cut(to, "@")
	if placed && (name == "" || site == "") {
		return invalidf("%q is not of the form name or name@site", to)
	}
	return checkInput(limits.Name("controller name", name), limits.Name("site", site))
}

// PrepareHandoff implements kestrelv1.OwnershipServer.
func (g *Server) PrepareHandoff(ctx context.Context, request *kestrelv1.PrepareHandoffRequest) (*kestrelv1.PrepareHandoffResponse, error) {
	who := newCaller(ctx, "")
	home, err := who.home(request.Key)
	if err = cmp.Or(who.MayControl(), err, checkSuccessor(request.To)); err != nil {
		return nil, asFailure(err)
	}
	if request.To == "" {
		return nil, invalidf("a handoff needs a controller's name")
	}
	ctx, cancel := bound(ctx)
	defer cancel()
	if deadline, _ := ctx.Deadline(); !g.invite(request.To, home, request.Key, deadline) {
		return nil, failf(kestrelv1.Failure_REFUSED, "no running controller named %q has reached the cell of %q", request.To, request.Key)
	}
	return &kestrelv1.PrepareHandoffResponse{}, nil
}

// whereabouts lists the sites whose nodes may serve a controller that is to get a record of a home.
func (g *Server) whereabouts(controller, home string) []string {
	fleet := g.config.Topology()
	sites := slices.Compact([]string{g.config.Site, home})
	if _, site, placed := strings.Cut(controller, "@"); placed {
		// The controller may have carried its session to a node that stands in for its own.
		sites = []string{site}
		for _, other := range standIns(fleet, site) {
			sites = append(sites, other.Name)
		}
	}
	return slices.DeleteFunc(sites, func(site string) bool {
		_, known := fleet.Site(site)
		return !known
	})
}

// invite asks nodes to attach a controller to a key's cell, and reports whether one has.
func (g *Server) invite(controller, home, key string, deadline time.Time) bool {
	sites := g.whereabouts(controller, home)
	cell, _ := g.config.Caller.Table().Home(home)
	invitation := &wire.Invitation{Id: rand.Uint64(), Controller: controller, Key: key, Leader: g.config.Caller.Leader(cell)}
	answers := make(chan bool, len(sites)*invitationTries)
	g.mu.Lock()
	g.invitations[invitation.Id] = answers
	g.mu.Unlock()
	defer func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.invitations, invitation.Id)
	}()
	for range invitationTries {
		for _, site := range sites {
			sendMessage(g.config.Network, site, &wire.StandbyMessage{Invitation: invitation})
		}
		late := time.After(min(invitationPeriod, time.Until(deadline)/2))
		declined := 0
		for waiting := true; waiting && declined < len(sites); {
			select {
			case attached := <-answers:
				if attached {
					return true
				}
				declined++
			case <-late:
				waiting = false
			}
		}
		if declined == len(sites) {
			break
		}
	}
	return false
}

func (g *Server) invitationAnswered(answer *wire.InvitationAnswer) {
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case g.invitations[answer.Id] <- answer.Attached:
	default:
	}
}

// invited attaches the named controller, if it runs here and may use the key.
func (g *Server) invited(from string, invitation *wire.Invitation) {
	answer := func(attached bool) {
		sendMessage(g.config.Network, from, &wire.StandbyMessage{InvitationAnswer: &wire.InvitationAnswer{Id: invitation.Id, Attached: attached}})
	}
	for _, s := range g.allSessions() {
		named := invitation.Controller == s.controller.Name || invitation.Controller == s.controller.Name+"@"+s.controller.Site
		if named && s.accept(invitation.Key, answer) {
			// The router first asks its nearest voter who leads. This handshake runs beside that one.
			g.config.Network.Warm(invitation.Leader, transport.LaneRequest, 1)
			return
		}
	}
	answer(false)
}

func (s *session) accept(key string, answer func(attached bool)) bool {
	s.mu.Lock()
	defer s.unlock()
	home, err := s.who.home(key)
	if err != nil || !s.live(time.Now()) {
		return false
	}
	s.attach(&route.Operation{Home: home}, &wire.Attach{}, func(_ *link, result *wire.Result, err error) {
		answer(err == nil && result.Code == wire.Code_OK)
	})
	return true
}
