package gateway

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/node/standbys"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	// An invitation is sent up to invitationTries times, at even intervals.
	invitationTries = 3
	// A handoff waits handoffPatience, on top of a handshake and a round trip, for any answer, since the record
	// has no writer meanwhile. Its preparation waits preparePatience for the controller to be attached.
	handoffPatience = 1200 * time.Millisecond
	preparePatience = 4500 * time.Millisecond
	// earlySlack, on top of the round trip, is how long the answer to an early invitation is waited for.
	earlySlack = 300 * time.Millisecond
)

// invitation asks nodes to attach a controller to a key's cell, and collects their answers until
// it is closed.
type invitation struct {
	*wire.Invitation
	server  *Server
	answers chan *wire.InvitationAnswer
	// lateAt is when an early invitation counts as lost.
	lateAt time.Time
}

func (g *Server) newInvitation(controller, home, key string, answers int) *invitation {
	cell, _ := g.config.Caller.Table().Home(home)
	seen := g.config.Caller.Sighting(cell)
	return g.openInvitation(&wire.Invitation{
		Controller: controller, Key: key, Cell: uint64(cell), Leader: seen.Leader, Term: seen.Term, Applied: seen.Applied,
	}, answers)
}

func (g *Server) openInvitation(message *wire.Invitation, answers int) *invitation {
	message.Id = rand.Uint64()
	i := &invitation{server: g, answers: make(chan *wire.InvitationAnswer, answers), Invitation: message}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.invitations[i.Id] = i.answers
	return i
}

func (i *invitation) close() {
	i.server.mu.Lock()
	defer i.server.mu.Unlock()
	delete(i.server.invitations, i.Id)
}

// inviteEarly tries the quick way: only the site that the controller's name gives, only once, and
// over connections that exist.
func (g *Server) inviteEarly(controller, home, key string) *invitation {
	i := g.newInvitation(controller, home, key, 1)
	i.Early = true
	fleet := g.config.Topology()
	_, site, _ := strings.Cut(controller, "@")
	if _, known := fleet.Site(site); !known {
		return i
	}
	i.lateAt = time.Now().Add(g.roundTripTo(site) + earlySlack)
	if door := g.config.Caller.Door(site); door != "" {
		standbys.Send(g.config.Network, door, &wire.StandbyMessage{Invitation: i.Invitation, To: site})
	} else {
		standbys.Send(g.config.Network, site, &wire.StandbyMessage{Invitation: i.Invitation})
	}
	return i
}

// awaitAttach returns the operation by which the controller's node is attaching it, or nil.
func (i *invitation) awaitAttach() *wire.Operation {
	// After a slow commit the time is up as well, and an answer that has come must still count.
	var late <-chan time.Time
	if len(i.answers) == 0 {
		late = time.After(time.Until(i.lateAt))
	}
	select {
	case answer := <-i.answers:
		if answer.Attach.GetAttach() != nil {
			return answer.Attach
		}
	case <-late:
	}
	return nil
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

// invite asks nodes to attach a controller to a key's cell, and returns the answer that it is attached, or nil.
// For a handoff, the operation that will attach it is answer enough, and the time since its owner stopped counts. That is zero for a preparation.
func (g *Server) invite(controller, home, key string, deadline, stoppedAt time.Time) *wire.InvitationAnswer {
	sites, patience := g.whereabouts(controller, home), preparePatience
	handoff := !stoppedAt.IsZero()
	if handoff {
		farthest := time.Duration(0)
		for _, site := range sites {
			farthest = max(farthest, g.roundTripTo(site))
		}
		patience = max(handoffPatience-time.Since(stoppedAt), handoffPatience/2) + 3*farthest
	}
	i := g.newInvitation(controller, home, key, 2*len(sites)*invitationTries)
	defer i.close()
	for range invitationTries {
		for _, site := range sites {
			standbys.Send(g.config.Network, site, &wire.StandbyMessage{Invitation: i.Invitation})
		}
		late := time.After(min(patience/invitationTries, time.Until(deadline)/2))
		for declined, waiting := 0, true; waiting; {
			if declined == len(sites) {
				return nil
			}
			select {
			case answer := <-i.answers:
				if attaching := answer.Attach.GetAttach() != nil; answer.Attached || attaching && handoff {
					return answer
				} else if !attaching {
					declined++
				}
			case <-late:
				waiting = false
			}
		}
	}
	return nil
}

func (g *Server) roundTripTo(site string) time.Duration {
	fleet := g.config.Topology()
	return fleet.RoundTrip(fleet.RegionOf(g.config.Site), fleet.RegionOf(site))
}

func (g *Server) invitationAnswered(answer *wire.InvitationAnswer) {
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case g.invitations[answer.Id] <- answer:
	default:
	}
}

// passOn is a door's part. It carries nothing but invitations and their answers.
func (g *Server) passOn(from string, message *wire.StandbyMessage) {
	if message.Invitation != nil || message.InvitationAnswer != nil {
		standbys.Send(g.config.Network, message.To, &wire.StandbyMessage{Invitation: message.Invitation, InvitationAnswer: message.InvitationAnswer, Origin: from})
	}
}

// invited attaches the named controller, if it runs here and may use the key. The answer goes back
// the way that the invitation came.
func (g *Server) invited(from, origin string, invitation *wire.Invitation) {
	answer := func(answer *wire.InvitationAnswer) {
		answer.Id = invitation.Id
		standbys.Send(g.config.Network, from, &wire.StandbyMessage{InvitationAnswer: answer, To: origin})
	}
	if invitation.Leaver.GetController() != nil {
		go g.offerSuccessor(invitation, answer)
		return
	}
	for _, s := range g.namesakes(invitation.Controller) {
		if s.accept(invitation, answer) {
			return
		}
	}
	answer(&wire.InvitationAnswer{})
}

// namesakes lists the sessions of a controller, the last to renew first: one that has just died still passes for live.
func (g *Server) namesakes(controller string) []*session {
	renewed := map[*session]time.Time{}
	for _, s := range g.allSessions() {
		if s.named(controller) {
			s.mu.Lock()
			renewed[s] = s.renewedAt
			s.mu.Unlock()
		}
	}
	return slices.SortedFunc(maps.Keys(renewed), func(a, b *session) int { return renewed[b].Compare(renewed[a]) })
}

func (s *session) accept(invitation *wire.Invitation, answer func(*wire.InvitationAnswer)) bool {
	s.mu.Lock()
	defer s.unlock()
	now, cell := time.Now(), group.ID(invitation.Cell)
	home, err := limits.Home(invitation.Key)
	if err != nil || !s.mayHold(invitation.Key) || !s.live(now) {
		return false
	}
	seen := route.Sighting{Leader: invitation.Leader, Term: invitation.Term, Applied: invitation.Applied}
	s.after = append(s.after, func() { s.server.config.Caller.Introduce(cell, seen) })
	if l := s.links[cell]; invitation.Early && l != nil && l.attached() {
		// Most handoffs end here, and cost the cell nothing more.
		l.usedAt = now
		answer(&wire.InvitationAnswer{})
		return true
	}
	op := &route.Operation{Home: home}
	s.attach(op, &wire.Attach{}, func(_ *link, result *wire.Result, err error) {
		if !invitation.Early {
			answer(&wire.InvitationAnswer{Attached: err == nil && result.Code == wire.Code_OK})
		}
	})
	// With one ID for both copies, a late one cannot bring back an attachment that has ended.
	op.Body.Id = rand.Uint64() | 1
	answer(&wire.InvitationAnswer{Attach: op.Body})
	if cell.IsCell() {
		s.ask(s.link(cell), 0)
	}
	return true
}
