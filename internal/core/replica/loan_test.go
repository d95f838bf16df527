package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestABurstBorrowsMemoryInPlaceOfCheckpoints(t *testing.T) {
	l := newLoner(t)
	var used Use
	l.core.Allow = func(use Use) Allowance {
		used = use
		allowed := Ample(use)
		allowed.Log, allowed.Loan = 24<<20, 100<<20
		return allowed
	}
	before := l.checkpoint.Index
	write := func(mebibytes int, bursts bool) {
		for range mebibytes {
			if bursts {
				l.core.extendBurst()
			}
			l.run(2, 50*time.Millisecond)
			l.ask(&wire.Request{Command: mebibyte})
		}
	}
	write(80, true)
	require.Equal(t, before, l.checkpoint.Index)
	require.Less(t, used.Log, 24<<20, "the node's other replicas keep their share")

	l.slow = true
	write(12, false)
	require.Greater(t, l.checkpoint.Index, before)
	require.Zero(t, l.outcomes[wire.Reply_BUSY], "writes go on while the loan is paid back")
	l.slow = false
	l.run(20, time.Second)
	require.Zero(t, used.Borrowed)
}
