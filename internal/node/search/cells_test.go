package search

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

func TestOnlyItsRegionsQuorumCanSayThatAHomeHasNoListYet(t *testing.T) {
	const region = uint64(group.Root) + 1
	homes := []*wire.HomeEntry{{Name: "new", Group: region}}
	cached := directory.Atlas{{Group: uint64(group.Root), Version: 1, Homes: homes}, {Group: region, Version: 1}}
	for name, c := range map[string]struct {
		current  *wire.Map
		err      error
		unplaced bool
	}{
		"it agrees":                 {current: &wire.Map{Version: 2}, unplaced: true},
		"it has placed the home":    {current: &wire.Map{Version: 2, Homes: homes}},
		"it has handed its work on": {current: &wire.Map{Version: 2, Sealed: true}},
		"it does not answer":        {err: errors.New("no majority")},
	} {
		r := &Routed{
			Atlas:   func() directory.Atlas { return cached },
			ReadMap: func(context.Context, group.ID) (*wire.Map, error) { return c.current, c.err },
		}
		require.Equal(t, c.unplaced, r.unplaced(t.Context(), "new"), name)
	}
}
