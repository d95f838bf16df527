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

// bequeathing says that so many bytes of its burst are still to come.
type bequeathing struct {
	bulky
	bytes int
}

func (b bequeathing) InheritanceBytes() int { return b.bytes }

func TestABurstThatOutgrowsItsLoanIsSavedWhileTheLogHasRoom(t *testing.T) {
	for toCome, saves := range map[int]bool{4 << 20: false, 100 << 20: true} {
		l := newLoner(t)
		l.core.machine = bequeathing{bytes: toCome}
		l.core.Allow = func(use Use) Allowance {
			allowed := Ample(use)
			allowed.Log, allowed.Loan = 24<<20, 24<<20
			return allowed
		}
		before := l.checkpoint.Index
		for range 24 {
			l.core.extendBurst()
			l.run(2, 50*time.Millisecond)
			l.ask(&wire.Request{Command: mebibyte})
		}
		require.Equal(t, saves, l.checkpoint.Index > before, "with %d bytes to come", toCome)
	}
}
