package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// A drain is repeated five times a second from wherever the operator is, which in an idle cell
// would be enough to draw the leadership there.
func TestADrainIsNoWriter(t *testing.T) {
	drain := &wire.Operation{Kind: &wire.Operation_Drain{Drain: &wire.Drain{Site: "r0-s0"}}}
	write := &wire.Operation{Kind: &wire.Operation_Write{Write: &wire.Write{}}}
	require.True(t, New().OnlyAttaches(wire.Encode(&wire.Command{Operations: []*wire.Operation{drain}})))
	require.False(t, New().OnlyAttaches(wire.Encode(&wire.Command{Operations: []*wire.Operation{drain, write}})))
}
