package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestAnEarlyAnswerIsUsedHoweverSlowTheCellWas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attach := &wire.Operation{Kind: &wire.Operation_Attach{Attach: &wire.Attach{}}}
		i := &invitation{answers: make(chan *wire.InvitationAnswer, 1), lateAt: time.Now().Add(-time.Second)}
		for range 64 {
			i.answers <- &wire.InvitationAnswer{Attach: attach}
			require.Same(t, attach, i.awaitAttach())
		}
		require.Nil(t, i.awaitAttach())
	})
}
