package invitations

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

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

// Invitation asks nodes to attach a controller to a key's cell, and collects their answers until
// it is closed.
type Invitation struct {
	message *wire.Invitation
	inviter *Inviter
	answers chan *wire.InvitationAnswer
	// lateAt is when an early invitation counts as lost.
	lateAt time.Time
}

func (n *Inviter) newInvitation(controller, home, key string, answers int) *Invitation {
	cell, _ := n.config.Caller.Table().Home(home)
	seen := n.config.Caller.Sighting(cell)
	return n.openInvitation(&wire.Invitation{
		Controller: controller, Key: key, Cell: uint64(cell), Leader: seen.Leader, Term: seen.Term, Applied: seen.Applied,
	}, answers)
}

func (n *Inviter) openInvitation(message *wire.Invitation, answers int) *Invitation {
	message.Id = rand.Uint64()
	i := &Invitation{inviter: n, answers: make(chan *wire.InvitationAnswer, answers), message: message}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.invitations[i.message.Id] = i.answers
	return i
}

// Close drops further answers.
func (i *Invitation) Close() {
	i.inviter.mu.Lock()
	defer i.inviter.mu.Unlock()
	delete(i.inviter.invitations, i.message.Id)
}

// InviteEarly tries the quick way: only the site that the controller's name gives, only once, and
// over connections that exist.
func (n *Inviter) InviteEarly(controller, home, key string) *Invitation {
	i := n.newInvitation(controller, home, key, 1)
	i.message.Early = true
	fleet := n.config.Topology()
	_, site, _ := strings.Cut(controller, "@")
	if _, known := fleet.Site(site); !known {
		return i
	}
	i.lateAt = time.Now().Add(n.roundTripTo(site) + earlySlack)
	if door := n.config.Caller.Door(site); door != "" {
		n.send(door, &wire.StandbyMessage{Invitation: i.message, To: site})
	} else {
		n.send(site, &wire.StandbyMessage{Invitation: i.message})
	}
	return i
}

// AwaitAttach returns the operation by which the controller's node is attaching it, or nil.
func (i *Invitation) AwaitAttach() *wire.Operation {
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
func (n *Inviter) whereabouts(controller, home string) []string {
	fleet := n.config.Topology()
	sites := slices.Compact([]string{n.config.Site, home})
	if _, site, placed := strings.Cut(controller, "@"); placed {
		// The controller may have carried its session to a node that stands in for its own.
		sites = []string{site}
		for _, other := range fleet.StandIns(site) {
			sites = append(sites, other.Name)
		}
	}
	return slices.DeleteFunc(sites, func(site string) bool {
		_, known := fleet.Site(site)
		return !known
	})
}

// Invite asks nodes to attach a controller to a key's cell, and returns the answer that it is attached, or nil.
// For a handoff, the operation that will attach it is answer enough, and the time since its owner stopped counts. That is zero for a preparation.
func (n *Inviter) Invite(controller, home, key string, deadline, stoppedAt time.Time) *wire.InvitationAnswer {
	return n.invite(0, controller, home, key, deadline, stoppedAt)
}

// InviteSession prepares for one of a controller's sessions, and reports whether that is attached.
func (n *Inviter) InviteSession(session uint64, controller, key string, deadline time.Time) bool {
	return n.invite(session, controller, limits.HomeOf(key), key, deadline, time.Time{}) != nil
}

func (n *Inviter) invite(session uint64, controller, home, key string, deadline, stoppedAt time.Time) *wire.InvitationAnswer {
	sites, patience := n.whereabouts(controller, home), preparePatience
	handoff := !stoppedAt.IsZero()
	if handoff {
		farthest := time.Duration(0)
		for _, site := range sites {
			farthest = max(farthest, n.roundTripTo(site))
		}
		patience = max(handoffPatience-time.Since(stoppedAt), handoffPatience/2) + 3*farthest
	}
	i := n.newInvitation(controller, home, key, 2*len(sites)*invitationTries)
	defer i.Close()
	i.message.Session = session
	for range invitationTries {
		for _, site := range sites {
			n.send(site, &wire.StandbyMessage{Invitation: i.message})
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

func (n *Inviter) roundTripTo(site string) time.Duration {
	fleet := n.config.Topology()
	return fleet.RoundTrip(fleet.RegionOf(n.config.Site), fleet.RegionOf(site))
}
