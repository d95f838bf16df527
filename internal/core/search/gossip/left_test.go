package gossip

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnknownRoomFlagsASiteAtNodesThatDropItsField(t *testing.T) {
	for _, partial := range []bool{false, true} {
		coded := (&batch{partial: partial, leftUnknown: true}).encode(0, nil)
		got := decodeBatch(coded, 0)
		require.Equal(t, partial, got.partial)
		require.True(t, got.partial || got.leftUnknown)
		coded.LeftUnknown = false
		require.True(t, decodeBatch(coded, 0).partial)
	}
}
