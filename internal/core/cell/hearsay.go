package cell

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

const (
	// A leader asks about so many sessions in a datagram, which leaves the answer room to name each thrice.
	missedPerDatagram = 44
	// It asks about no more at once. Any others take turns.
	mostMissed = 4 * missedPerDatagram
)

// standing is what a voter makes of a session. Each includes those before it, but the first.
type standing uint8

const (
	unheard standing = iota
	heard
	// A fit session may be given records, and a steady one may have its own back.
	fit
	steady
)

// hearsay is what the other voters make of the sessions that a leader does not hear. A majority keeps a session
// alive without the leader, so the same majority must be able to make it an heir.
type hearsay struct {
	words map[lease.SessionID]map[string]word
	askAt time.Duration
	// turn is where the last question ended, among the missed sessions.
	turn int
}

type word struct {
	standing
	at time.Duration
}

// inquire asks the other voters about the sessions that this leader has reported, and that live on. One
// that is only late is not among them, so a busy fleet asks little.
func (c *Cell) inquire() {
	if c.now < c.askAt {
		return
	}
	c.askAt = c.now + askEvery
	var missed []uint64
	if c.Leading() {
		missed = c.witness.missed()
	}
	maps.DeleteFunc(c.words, func(id lease.SessionID, _ map[string]word) bool {
		_, found := slices.BinarySearch(missed, uint64(id))
		return !found
	})
	if len(missed) > mostMissed {
		c.turn = (c.turn + mostMissed) % len(missed)
		missed = slices.Concat(missed[c.turn:], missed[:c.turn])[:mostMissed]
	}
	voters, _ := c.Voters()
	for some := range slices.Chunk(missed, missedPerDatagram) {
		for _, site := range voters {
			if site != c.Site {
				c.sendSilence(site, &wire.Silence{Missed: some})
			}
		}
	}
}

func (c *Cell) sendSilence(site string, silence *wire.Silence) {
	c.Network.Send(site, replica.PathDatagram, &wire.Envelope{Group: uint64(c.Group), Silence: silence})
}

// onHearsay answers a leader's question, or takes an answer.
func (c *Cell) onHearsay(from string, silence *wire.Silence) {
	answer := &wire.Silence{}
	for _, id := range silence.Missed[:min(len(silence.Missed), missedPerDatagram)] {
		own := c.witness.standing(lease.SessionID(id), foundWithin)
		for _, list := range []*[]uint64{&answer.Found, &answer.Fit, &answer.Steady}[:own] {
			*list = append(*list, id)
		}
	}
	if len(answer.Found) > 0 {
		c.sendSilence(from, answer)
	}
	for i, list := range [][]uint64{silence.Found, silence.Fit, silence.Steady} {
		for _, id := range list {
			c.takeWord(lease.SessionID(id), from, word{heard + standing(i), c.now})
		}
	}
}

func (c *Cell) takeWord(id lease.SessionID, from string, said word) {
	if c.words == nil {
		c.words = map[lease.SessionID]map[string]word{}
	}
	if c.words[id] == nil {
		c.words[id] = map[string]word{}
	}
	c.words[id][from] = said
}

// stands reports whether a session has a standing, by this voter's own hearing or by a majority's.
func (c *Cell) stands(session lease.Session, least standing) bool {
	if c.obeysPermits() {
		return c.standsByPermit(session.ID, least)
	}
	if found := c.cases[session.ID]; found != nil && found.round == session.Round && found.proposed {
		return false
	}
	if own := c.witness.standing(session.ID, heirHeardWithin); own != unheard {
		return own >= least
	}
	words := c.words[session.ID]
	return words != nil && c.Majority(func(site string) bool { return words[site].standing >= least && c.now-words[site].at < wordLasts })
}

// standsByID is stands for the lease state's plans.
func (c *Cell) standsByID(least standing) func(lease.SessionID) bool {
	return func(id lease.SessionID) bool {
		session, attached := c.state.Session(id)
		return attached && c.stands(session, least)
	}
}
