package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// windowAt is the credit that a replica gives a new stream.
func (s scene) windowAt(site string) uint64 {
	var reply *wire.Reply
	s.addOperator(s.byName[site]).requestAt(site, 0, &wire.Request{}, func(got *wire.Reply) { reply = got })
	s.await(time.Second, "an answer", func() bool { return reply != nil })
	return reply.Window
}

func TestCreditFitsTheVotersThatACommitNeeds(t *testing.T) {
	script(t, func(s scene) {
		const small = 128 << 10
		s.byName["B1"].members[0].core.InflightBytes = small
		s.runFor(3 * time.Second)
		require.Greater(t, s.windowAt("A1"), uint64(small), "the cell can spare it")
		s.network.split(s.at("D1", "E1"), s.sites)
		s.runFor(1500 * time.Millisecond)
		require.EqualValues(t, small, s.windowAt("A1"))
	})
}
