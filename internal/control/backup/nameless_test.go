package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/wire/hostwire"
)

func TestARestoredListKeepsItsHostsAndHasOneNameless(t *testing.T) {
	require.Equal(t, &hostwire.HostList{Revision: 1, Listings: []*hostwire.Listing{{Host: gossip.Nameless, Revision: 1}}}, withNameless(nil))

	low, high := &hostwire.Listing{Host: gossip.Nameless - 1}, &hostwire.Listing{Host: gossip.Nameless + 1}
	saved := &hostwire.HostList{Revision: 7, Listings: []*hostwire.Listing{low, {Host: gossip.Nameless, Struck: true}, high}}
	require.Equal(t, &hostwire.HostList{Revision: 8, Listings: []*hostwire.Listing{low, {Host: gossip.Nameless, Revision: 8}, high}}, withNameless(saved))
}
