package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/node/route"
	"example.com/kestrel/internal/wire"
)

func TestALateAttemptOfASitesDrainReversesNothing(t *testing.T) {
	m := &wire.Map{Sites: []*wire.SiteEntry{{Name: "site"}}}
	send := func(id uint64, attempt uint32, undo bool) (changed bool, _ error) {
		change, err := planDrain(m, &kestrelv1.DrainSiteRequest{Site: "site", Undo: undo, RequestId: id, Attempt: attempt})
		if changed = len(change.GetSites()) > 0; changed {
			m.Sites = change.Sites
		}
		return changed, err
	}
	for i, step := range []struct {
		id      uint64
		attempt uint32
		undo    bool
		changes bool
		err     error
		state   wire.SiteEntry_State
	}{
		{1, 0, false, true, nil, wire.SiteEntry_DRAINED},
		{1, 1, false, true, nil, wire.SiteEntry_DRAINED},
		{1, 1, false, false, nil, wire.SiteEntry_DRAINED},
		{2, 1, true, true, nil, wire.SiteEntry_ACTIVE},
		{1, 0, false, false, route.ErrRefused, wire.SiteEntry_ACTIVE},
		{0, 0, false, true, nil, wire.SiteEntry_DRAINED},
		{2, 0, true, false, route.ErrRefused, wire.SiteEntry_DRAINED},
	} {
		changed, err := send(step.id, step.attempt, step.undo)
		require.ErrorIs(t, err, step.err, i)
		require.Equal(t, step.changes, changed, i)
		require.Equal(t, step.state, m.Sites[0].State, i)
	}
	for id := range uint64(2 * maxRepeatedDrains) {
		_, err := send(10+id, 1, false)
		require.NoError(t, err)
	}
	require.Len(t, m.Sites[0].RepeatedDrains, maxRepeatedDrains)
}
