package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

func TestSitesThatOnlyTheFileListsMustAnswerToo(t *testing.T) {
	region := uint64(group.Region(1))
	atlas := directory.Atlas{
		{Group: uint64(group.Root), Regions: []*wire.RegionEntry{{Name: "r0", Group: region}, {Name: "r1", State: wire.RegionEntry_RETIRED}}},
		{Group: region, Sites: []*wire.SiteEntry{{Name: "r0-s0"}}, RetiredSites: []string{"r0-s1"}},
	}
	require.Equal(t, []string{"r0-s2"}, unmappedSites(topologytest.Reference(2, 3), atlas))
}
