package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// asking records the entries that a follower asks for.
type asking struct {
	Network
	lacking []uint64
}

func (a *asking) Send(_ string, envelope *wire.Envelope) {
	a.lacking = append(a.lacking, envelope.Lacking...)
}

func TestAFullFollowerDropsItsOldestCopiesAndAsksForThemAtOnce(t *testing.T) {
	f, leader := newFollower(t), &asking{}
	f.Network = leader
	for sequence := uint64(11); sequence <= 30; sequence++ {
		f.wait(time.Millisecond)
		f.AddCopy("", &wire.Request{Sequence: sequence, Command: make([]byte, 100<<10)})
	}
	require.Contains(t, f.copies.kept, copyName{sequence: 30})
	f.get(10, 31, 11, 31)
	f.AskForCopies()
	require.Equal(t, []uint64{11}, leader.lacking, "the other may only be late")
}
