package lease

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/hostwire"
)

func amendHosts(amend *hostwire.AmendHosts) *wire.Operation {
	amend.Home = "h"
	return &wire.Operation{Kind: &wire.Operation_AmendHosts{AmendHosts: amend}}
}

func enrol(revision uint64, listings ...*hostwire.Listing) *wire.Operation {
	return amendHosts(&hostwire.AmendHosts{Revision: revision, Enrol: listings})
}

func strike(listings ...*hostwire.Listing) *wire.Operation {
	return amendHosts(&hostwire.AmendHosts{Strike: listings})
}

func (c *testCell) askHosts(query *hostwire.HostsQuery) *wire.Answer {
	answer, _ := c.ask(&wire.Query{Kind: &wire.Query_Hosts{Hosts: query}})
	return answer
}

func (c *testCell) listedHosts() (hosts []uint64) {
	for _, listing := range c.askHosts(&hostwire.HostsQuery{Home: "h"}).Hosts[0].Listings {
		if !listing.Struck {
			hosts = append(hosts, listing.Host)
		}
	}
	return hosts
}

func TestAnAmendmentThatWasHeldUpUndoesNoLaterOne(t *testing.T) {
	c := newCell(t)
	require.EqualValues(t, 1, c.ok(enrol(0, &hostwire.Listing{Host: 7})).Count)
	c.ok(enrol(1, &hostwire.Listing{Host: 7}))
	c.expect(wire.Code_VERSION_MISMATCH, amendHosts(&hostwire.AmendHosts{Revision: 1, Remove: []uint64{7}}))
	c.restart()
	require.Equal(t, []uint64{7}, c.listedHosts())
	require.Empty(t, c.askHosts(&hostwire.HostsQuery{Home: "h", Known: 2}).Hosts[0].Listings)
	c.ok(amendHosts(&hostwire.AmendHosts{Revision: 2, Remove: []uint64{7}}))
	c.restart()
	require.Empty(t, c.listedHosts())
}

func TestAStrikeSparesALaterArrival(t *testing.T) {
	for name, s := range map[string]struct {
		strike *hostwire.Listing
		spared bool
	}{
		"its revision":     {strike: &hostwire.Listing{Revision: 2}},
		"an earlier one":   {strike: &hostwire.Listing{Revision: 1}, spared: true},
		"a later call":     {strike: &hostwire.Listing{Sender: 5, Serial: 4}},
		"the same call":    {strike: &hostwire.Listing{Sender: 5, Serial: 3}, spared: true},
		"another reporter": {strike: &hostwire.Listing{Sender: 6, Serial: 9}, spared: true},
		"neither":          {strike: &hostwire.Listing{}, spared: true},
	} {
		c := newCell(t)
		c.ok(enrol(0, &hostwire.Listing{Host: 7, Sender: 5, Serial: 1}))
		c.ok(enrol(1, &hostwire.Listing{Host: 7, Sender: 5, Serial: 3}))
		s.strike.Host = 7
		c.ok(strike(s.strike))
		require.Equal(t, s.spared, len(c.listedHosts()) == 1, name)
		require.Equal(t, s.spared, len(c.askHosts(&hostwire.HostsQuery{Find: []uint64{7, 8}}).Hosts) == 1, name)
	}
}

func TestHostsAreNoRecords(t *testing.T) {
	c := newCell(t)
	c.ok(enrol(0, &hostwire.Listing{Host: 7, Id: "web"}))
	c.restart()
	listed, _ := c.ask(&wire.Query{Kind: &wire.Query_List{List: &wire.ListQuery{}}})
	require.Empty(t, listed.Records)
	stats := c.stats()
	require.Zero(t, stats.Records+stats.Sessions+stats.Homes[0].Records+stats.Homes[0].Revision+stats.Homes[0].Bytes)
}

func TestAFullListFollowsItsHomeAndOnlyStruckHostsMakeWay(t *testing.T) {
	from, to := newCell(t), emptyCell(t)
	to.ids = 1000
	from.ok(write(&wire.Mutation{Key: "h/1", Fence: from.take(1, "h/1"), Value: make([]byte, limits.ValueBytes)}))
	from.ok(strike(&hostwire.Listing{Host: 1 << 40, Sender: 5, Serial: 1}))
	var full []*hostwire.Listing
	for host := range uint64(MaxListings) {
		full = append(full, &hostwire.Listing{Host: 1<<63 + host, Id: strings.Repeat("x", limits.NameBytes), Sender: 5, Serial: 1 << 40})
	}
	from.ok(enrol(1, full...))
	from.expect(wire.Code_FULL, enrol(2, &hostwire.Listing{Host: 1}))
	from.ok(strike(&hostwire.Listing{Host: 1 << 41, Sender: 5, Serial: 1}))
	want := from.listedHosts()
	require.Len(t, want, MaxListings)
	require.Less(t, from.askHosts(&hostwire.HostsQuery{Home: "h"}).SizeVT(), replica.MaxCommandBytes*2/3)

	require.Equal(t, 2, from.moveTo(to, 1))
	require.Equal(t, want, to.listedHosts())
	to.expect(wire.Code_VERSION_MISMATCH, enrol(2, full[0]))
	to.ok(enrol(3, full[0]))
	from.restart()
	require.Equal(t, wire.Code_WRONG_CELL, from.askHosts(&hostwire.HostsQuery{Home: "h"}).Code)
	from.expect(wire.Code_WRONG_CELL, enrol(3, full[0]))
	require.False(t, slices.ContainsFunc(slices.Collect(maps.Keys(from.memory)), func(key string) bool { return strings.HasPrefix(key, hostsPrefix) }))
}
