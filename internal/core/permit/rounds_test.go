package permit

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/lab/agenda"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

func TestAnHeirWaitsForNoSponsorsDistance(t *testing.T) {
	heirActsAfter := func(commands string) time.Duration {
		s := newStage(t)
		for command := range strings.SplitSeq("start 1.7s; run 5s; "+commands+"; controller hangs; run 3s", ";") {
			s.play(strings.Fields(command))
		}
		require.True(t, s.ended)
		return s.heirActs - s.believesUntil
	}
	// A withdrawal is heard in the stage's next step at the earliest.
	require.InDelta(t, 10*time.Millisecond, heirActsAfter("delay a cell 0s"), float64(time.Millisecond))
	require.InDelta(t, 100*time.Millisecond, heirActsAfter("delay a cell 0s; cut node a; run 200ms"), float64(time.Millisecond),
		"the near sponsor cannot date a round that it has missed")
}

// earshot passes withdrawals straight to a register, and keeps the last answer.
type earshot struct {
	register *Register
	answer   *wire.SponsorMessage
}

func (e *earshot) ToVoter(_ string, envelope *wire.Envelope) { e.register.Hear(envelope.Withdrawal) }
func (e *earshot) ToNode(_ string, m *wire.RenewalMessage)   { e.answer = m.Sponsor }

// Two nodes renew one session, each sometimes with another TTL. Their datagrams are lost, or overtake each other.
func TestNoRoundEndsABeliefThatAnotherGave(t *testing.T) {
	const step = 10 * time.Millisecond
	sooner := 0
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		out := &earshot{register: NewRegister(0)}
		e := out.register.update(lease.Session{ID: theSession, TTL: limits.DefaultTTL, Attachment: 1})
		sponsors := []*Sponsor{NewSponsor(out, roster{"cell"}, initial, random), NewSponsor(out, roster{"cell"}, initial, random)}
		var cells cellSet
		cells.add(theCell)
		var arrivals agenda.Agenda[func(now time.Duration)]
		believed := map[uint64]time.Duration{}
		for range 1 + random.IntN(2) {
			round, sentAt := random.Uint64(), time.Duration(random.IntN(30))*step
			for range 3 {
				round++
				sentAt += period
				ttl := limits.DefaultTTL - time.Duration(random.IntN(5)/4)*2*period
				ends := sentAt + ttl
				message := encodeRenewals(0, []*session{{id: theSession}}, cells)
				message.Round = round
				message.TtlsMs[0] = uint32(ttl.Milliseconds())
				for _, sponsor := range sponsors[random.IntN(2):] {
					arrivals.Add(sentAt+time.Duration(random.IntN(2)*random.IntN(60))*step, func(now time.Duration) {
						sponsor.Receive(now, "node", message)
						support := out.answer.Supports[0]
						believed[support] = max(believed[support], ends)
					})
				}
			}
		}
		for now := time.Duration(0); now < 4*time.Second; now += step {
			out.register.SetTime(now, true, true)
			for arrivals.Due(now + 1) {
				_, arrive := arrivals.Next()
				arrive(now)
			}
			for _, sponsor := range sponsors {
				sponsor.Advance(now, Input{})
			}
		}
		for _, n := range e.notices {
			require.True(t, n.withdrawn)
			require.GreaterOrEqual(t, n.beliefEnds, believed[n.support], "seed %d", seed)
			if n.beliefEnds < n.until {
				sooner++
			}
		}
	}
	require.Greater(t, sooner, 100)
}
