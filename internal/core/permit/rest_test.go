package permit

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const scatteredSessions, scatteredCells = 10, 60

// scatter is a node whose sessions hold leases in many cells. Those have three sets of sponsors, among five.
type scatter struct {
	*Holder
	now      time.Duration
	sequence uint64
	sponsors map[string]*Sponsor
	// answers wait for the holder's call to return, and answering is the sponsor that is at work.
	answers   []func()
	answering string
	// These count the confirmations of the newest renewal, and the questions about a cell's posts.
	confirmed, lookups int
}

func newScatter() *scatter {
	s := &scatter{sponsors: map[string]*Sponsor{}}
	s.Holder = NewHolder(s, s, rand.New(rand.NewPCG(1, 2)))
	for id := range uint64(scatteredSessions) {
		s.arrive(id)
	}
	for range 2 * permitTime / period {
		s.renew()
	}
	return s
}

func (s *scatter) arrive(id uint64) {
	s.Open(s.now, id, limits.DefaultTTL, "node")
	for i := range scatteredCells {
		s.Follow(id, group.Cell(1, i+1), true)
		s.Attached(id, group.Cell(1, i+1), 1)
		s.settle()
	}
}

func (s *scatter) renew() {
	s.now += period
	s.sequence++
	s.confirmed = 0
	for id := range uint64(scatteredSessions) {
		s.Renew(s.now, id, s.sequence, Blockage{})
		s.settle()
	}
}

func (s *scatter) settle() {
	for s.Advance(s.now); len(s.answers) > 0; s.Advance(s.now) {
		answer := s.answers[0]
		s.answers = s.answers[1:]
		answer()
	}
}

func (s *scatter) Posts(cell group.ID) (posts Posts, known bool) {
	s.lookups++
	for i := range posts {
		posts[i].Region = strconv.Itoa(int(cell%3) + i)
	}
	return posts, true
}

func (*scatter) Candidates(_ string, post Post) []string { return []string{post.Region} }

func (*scatter) ToVoter(string, *wire.Envelope) {}

func (s *scatter) ToNode(site string, message *wire.RenewalMessage) {
	if from := s.answering; message.Sponsor.Answer {
		s.answers = append(s.answers, func() { s.Receive(s.now, from, message.Sponsor) })
		return
	}
	if s.sponsors[site] == nil {
		s.sponsors[site] = NewSponsor(s, roster{"voter"}, initial, rand.New(rand.NewPCG(s.sequence, uint64(site[0]))))
	}
	s.answering = site
	s.sponsors[site].Receive(s.now, "node", message.Sponsor)
}

func (s *scatter) Touch(cell group.ID, touch *wire.Touch, _ time.Duration, _ bool) {
	count := len(touch.Sessions)
	answer := &wire.Touched{Index: 1 + touch.Number, Newest: make([]uint64, count), Barriers: make([]uint64, count)}
	for range count {
		answer.Attachments = append(answer.Attachments, 1)
	}
	s.answers = append(s.answers, func() { s.Touched(s.now, cell, touch.Number, answer) })
}

func (s *scatter) Confirm(_ uint64, confirmations []*wire.Confirmation) {
	for _, confirmation := range confirmations {
		if confirmation.Sequence == s.sequence {
			s.confirmed++
		}
	}
}

func TestEveryRenewalOfAScatteredSessionIsConfirmedInEveryCell(t *testing.T) {
	s := newScatter()
	touches := s.Touches
	for range Cycle / period {
		before := s.Touches
		s.renew()
		// The answer to a touch repeats its sessions' confirmations.
		require.Equal(t, scatteredSessions*(scatteredCells+int(s.Touches-before)), s.confirmed)
	}
	require.EqualValues(t, scatteredCells, s.Touches-touches)
}

func TestCellsThatRestAreTouchedForNewSupports(t *testing.T) {
	s := newScatter()
	clear(s.sponsors)
	for range touchGap/period + 1 {
		s.renew()
	}
	for _, each := range s.sessions {
		for _, l := range each.links {
			require.Equal(t, s.sequence, l.confirmed.sequence)
		}
	}
}

func TestASessionThatArrivesMakesNoOtherBePlannedAgain(t *testing.T) {
	s := newScatter()
	s.lookups = 0
	s.arrive(scatteredSessions)
	require.Zero(t, s.lookups)
}

func BenchmarkAttachment(b *testing.B) {
	s := newScatter()
	for b.Loop() {
		for range time.Second / period {
			s.renew()
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*scatteredSessions*scatteredCells), "ns/attachment-second")
}

func BenchmarkScatteredArrival(b *testing.B) {
	s := newScatter()
	for b.Loop() {
		s.arrive(scatteredSessions)
		s.Close(scatteredSessions)
	}
}
