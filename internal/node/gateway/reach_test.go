package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/permit"
)

func TestARenewalEarnsPermitsOnlyWhereItsSessionsWritesPass(t *testing.T) {
	s, cell := &session{}, group.Cell(1, 2)
	named := []uint64{s.incarnation.public(cell)}
	for name, test := range map[string]struct {
		guest   bool
		renewal *kestrelv1.RenewRequest
		want    permit.Blockage
	}{
		"at its own node":             {false, &kestrelv1.RenewRequest{}, permit.Blockage{}},
		"stalled":                     {false, &kestrelv1.RenewRequest{Stalled: true, BlockedCells: named}, permit.Blockage{Everywhere: true}},
		"a guest whose node works":    {true, &kestrelv1.RenewRequest{NodeWorks: true}, permit.Blockage{}},
		"a guest whose node is gone":  {true, &kestrelv1.RenewRequest{}, permit.Blockage{Everywhere: true}},
		"a guest cut off from a cell": {true, &kestrelv1.RenewRequest{BlockedCells: named}, permit.Blockage{Cells: []group.ID{cell}}},
		"a guest that names too many": {true, &kestrelv1.RenewRequest{BlockedCells: make([]uint64, maxCarried+1)}, permit.Blockage{Everywhere: true}},
	} {
		s.guest.Store(test.guest)
		test.want.Guest = test.guest
		require.Equal(t, test.want, s.blockage(test.renewal), name)
	}
}
