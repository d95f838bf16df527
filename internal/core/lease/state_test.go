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
	require.True(t, New().Incidental(wire.Encode(&wire.Command{Operations: []*wire.Operation{drain}})))
	require.False(t, New().Incidental(wire.Encode(&wire.Command{Operations: []*wire.Operation{drain, write}})))
}

// The pages of a large home come from its old region, and would draw the leadership there in mid-move.
func TestAMoveOrAnAttachmentIsNoWriter(t *testing.T) {
	require.True(t, New().Incidental(wire.Encode(&wire.Command{Operations: []*wire.Operation{
		{Kind: &wire.Operation_Move{Move: &wire.MoveStep{Step: wire.MoveStep_INSTALL, Page: &wire.ExportPage{Next: "h/1"}}}},
		{Kind: &wire.Operation_Attach{Attach: &wire.Attach{}}}, {Kind: &wire.Operation_Detach{Detach: &wire.Detach{}}},
	}})))
}
