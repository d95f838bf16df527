package permit

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

type nowhere struct{}

func (nowhere) ToVoter(string, *wire.Envelope)      {}
func (nowhere) ToNode(string, *wire.RenewalMessage) {}

// initial is the region of a site in these tests.
func initial(site string) string { return site[:1] }

func TestWhatSeveralNodesSurviveIsAllowedToAll(t *testing.T) {
	const lastRenewal, stall = 10 * time.Second, 600 * time.Millisecond
	usual := limits.DefaultTTL - mostHold
	for name, c := range map[string]struct {
		nodes, sessionsEach     int
		stallsAt, pace, opensAt time.Duration
		lost                    bool
		silence                 time.Duration
	}{
		"three stall just before":   {nodes: 3, sessionsEach: 1, stallsAt: 9 * time.Second, silence: 3400*time.Millisecond - mostHold},
		"three stall meanwhile":     {nodes: 3, sessionsEach: 1, stallsAt: lastRenewal, silence: 3400*time.Millisecond - mostHold},
		"three stalled long before": {nodes: 3, sessionsEach: 1, stallsAt: 6 * time.Second, silence: usual},
		"two crowded nodes stall":   {nodes: 2, sessionsEach: 10, stallsAt: 9 * time.Second, silence: usual},
		"renewals are lost":         {nodes: 9, sessionsEach: 1, stallsAt: 9 * time.Second, lost: true, silence: usual},
		"sessions open":             {nodes: 9, sessionsEach: 1, opensAt: lastRenewal, silence: usual},
		"programs renew seldom":     {nodes: 9, sessionsEach: 1, pace: time.Second, silence: usual},
	} {
		t.Run(name, func(t *testing.T) {
			sponsor := NewSponsor(nowhere{}, nil, initial, rand.New(rand.NewPCG(1, 2)))
			sequences := map[int]uint64{}
			now := time.Duration(0)
			renew := func(node string, session int) {
				sequences[session]++
				sponsor.Receive(now, node, &wire.SponsorMessage{
					Sessions: []uint64{uint64(session)}, Sequences: []uint64{sequences[session]},
					TtlsMs: []uint32{uint32(limits.DefaultTTL.Milliseconds())}, PatienceMs: []uint32{0}, Blocked: []bool{false},
				})
			}
			for ; now < lastRenewal+permitTime; now += 10 * time.Millisecond {
				if now%period == 0 && now <= lastRenewal {
					renew("silent", 1000)
				}
				stalled := c.stallsAt < now && now < c.stallsAt+stall
				for session := range c.nodes * c.sessionsEach {
					switch {
					case now%max(c.pace, period) != 0, now < c.opensAt:
					case !stalled:
						renew(strconv.Itoa(session%c.nodes), session)
					case c.lost:
						sequences[session]++
					}
				}
				if sponsor.Advance(now, Input{}); sponsor.Withdrawals > 0 {
					break
				}
			}
			require.Equal(t, c.silence, now-lastRenewal)
		})
	}
}
