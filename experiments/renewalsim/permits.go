package renewalsim

import (
	"time"

	relaywire "example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// commitTime is what a leader takes to save a touch. Its replication is not simulated, and not counted.
const commitTime = 100 * time.Millisecond

func (s *Site) startPermits() {
	f := s.fleet
	s.holder = permit.NewHolder(s, f.geography, f.random)
	s.sponsor = permit.NewSponsor(s, f, func(string) string { return "" }, f.random)
	for _, c := range s.controllers {
		s.holder.Open(f.Now, c.session, limits.DefaultTTL, s.Name)
		for _, cell := range s.follows {
			s.holder.Follow(c.session, cell, s.holdsIn(cell))
		}
	}
}

// Touch implements permit.Surroundings. The cell's first voter leads it. A touch that is lost times out.
func (s *Site) Touch(id group.ID, touch *wire.Touch, within time.Duration, _ bool) {
	f, cell := s.fleet, s.fleet.cells[id]
	done := false
	finish := func(answer *wire.Touched) {
		if !done {
			done = true
			s.holder.Touched(f.Now, id, touch.Number, answer)
		}
	}
	f.after(within, func() { s.step(func() { finish(nil) }) })
	s.send(cell.voters[0], &wire.Operation{Id: 1, Kind: &wire.Operation_Touch{Touch: touch}}, func(leader *Site, _ []byte) {
		answer := &wire.Touched{Index: cell.position + 1}
		cell.register.SetTime(f.Now, true, true)
		for _, touched := range touch.Sessions {
			session := cell.byID[lease.SessionID(touched.Session)]
			cell.register.Touch(*session, touch, touched, f.Now)
			answer.Attachments = append(answer.Attachments, session.Attachment)
			answer.Newest = append(answer.Newest, session.Newest)
			answer.Barriers = append(answer.Barriers, session.Barrier)
		}
		f.after(commitTime, func() {
			leader.send(s.Name, &wire.Result{Touched: answer}, func(*Site, []byte) { finish(answer) })
		})
	})
}

// Confirm implements permit.Surroundings.
func (s *Site) Confirm(_ uint64, confirmations []*wire.Confirmation) {
	if s.fleet.Confirmed != nil {
		for _, c := range confirmations {
			s.fleet.Confirmed(&relaywire.Confirmation{Session: c.Session, Cell: c.Cell, Attachment: c.Attachment, Sequence: c.Sequence})
		}
	}
}

// ToVoter implements permit.Network.
func (s *Site) ToVoter(site string, envelope *wire.Envelope) {
	s.send(site, envelope, func(_ *Site, payload []byte) {
		envelope := &wire.Envelope{}
		must(envelope.UnmarshalVTUnsafe(payload))
		s.fleet.hearWithdrawal(envelope)
	})
}

// ToNode implements permit.Network.
func (s *Site) ToNode(site string, message *wire.RenewalMessage) {
	s.send(site, message, func(to *Site, payload []byte) {
		message := &wire.RenewalMessage{}
		must(message.UnmarshalVT(payload))
		to.receiveSponsored(s.Name, message.Sponsor)
	})
}

func (s *Site) receiveSponsored(from string, message *wire.SponsorMessage) {
	if message.Answer {
		s.holder.Receive(s.fleet.Now, from, message)
	} else {
		s.sponsor.Receive(s.fleet.Now, from, message)
	}
}

// hearWithdrawal keeps one register for each cell, which stands for those of all its voters.
func (f *Fleet) hearWithdrawal(envelope *wire.Envelope) {
	register := f.cells[group.ID(envelope.Group)].register
	register.SetTime(f.Now, true, true)
	register.Hear(envelope.Withdrawal)
}

// Ended counts the attachments that the cells would end for want of a permit.
func (f *Fleet) Ended() (count int) {
	for _, cell := range f.order {
		cell.register.SetTime(f.Now, true, true)
		verdicts, _ := cell.register.Judge(0)
		count += len(verdicts)
	}
	return count
}
