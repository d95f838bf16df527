package admin

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/net/route"
)

func TestAFormatIsTurnedOnJustWhenThatStopsNoNodeAndNoGroup(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fleet := topologytest.Reference(3, rapid.IntRange(1, 4).Draw(t, "sites"))
		atlas, _ := directory.Atlas{}.With(directory.Founding(fleet)...)
		on, force := uint32(atlas.Format()), rapid.Bool().Draw(t, "force")
		kinds := rapid.SliceOfN(rapid.SampledFrom([]uint32{on + 1, 0, on, on + 2}), 1, 3).Draw(t, "releases")
		formats, has := map[string]uint32{}, map[uint32]bool{}
		for site := range fleet.Sites() {
			formats[site.Name] = rapid.SampledFrom(kinds).Draw(t, site.Name)
			has[formats[site.Name]] = true
		}
		everyGroupAnswers := !slices.ContainsFunc(atlas.Groups(), func(p directory.Placed) bool {
			silent := slices.DeleteFunc(slices.Clone(p.Voters), func(site string) bool { return formats[site] != 0 })
			return 2*len(silent) >= len(p.Voters)
		})
		next, err := planFormat(atlas, formats, force)
		switch {
		case !has[on+1] && !has[on+2]:
			require.NoError(t, err)
			require.Equal(t, on, next)
		case has[on], has[on+1] && has[on+2], has[0] && !force, !everyGroupAnswers:
			require.ErrorIs(t, err, route.ErrRefused)
		default:
			require.NoError(t, err)
			require.True(t, next > on && has[next])
		}
	})
}
