package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// acceptInvitation does what a node does for a controller that is about to be handed a record in a cell.
func (c *controller) acceptInvitation(cell int, home string) {
	attach := &wire.Operation{Kind: &wire.Operation_Attach{Attach: &wire.Attach{Controller: c.spec, Home: home}}}
	c.attaching(&operation{body: attach, home: home}, func(int, *wire.Result) {})
	p := c.site.permits
	p.after(time.Millisecond, func() {
		p.with(func(time.Duration) {
			p.holder.Follow(c.session, cellID(cell), true)
			p.holder.Hasten(c.session)
		})
	})
}

// Its sponsors are in regions A, B and C, and cell 1 needs others. It dies before it could renew again.
func TestAnInvitedControllerThatDiesAtOnceIsMissedInTime(t *testing.T) {
	for seed := range uint64(10) {
		scriptIn(t, plainShape(), seed, func(s scene) {
			s.operator.desire(1, []string{"C1", "C2", "D1", "D2", "E1"})
			s.runFor(15 * time.Second)
			invited, _ := s.owner("A2", 0)
			// An invitation names the cell's leader. Here the node knows it from another session.
			s.addController(invited.site, &wire.Controller{Name: "other", TtlMs: 10_000}, 0).acquire("b/1", true, "")
			s.runFor(3*time.Second + time.Duration(seed)*20*time.Millisecond)
			invited.acceptInvitation(1, "b")
			s.runFor(5 * time.Millisecond)
			invited.die()
			invited.site.crash()
			s.runFor(2500 * time.Millisecond)
			require.Equal(t, 2, s.counts.Expiries, "seed %d", seed)
		})
	}
}
