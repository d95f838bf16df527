package route_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/rendezvous"
	"example.com/kestrel/internal/core/strain"
	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/lab/bubble"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/hostwire"
)

const askingSites = 20

// canvassed is a region of callers, and cells of one voter each in another. The first cell is down. It has lost "home" to the last,
// in which the list of r0-s0 has the hosts from 0 to 9.
type canvassed struct {
	hub     *transporttest.Hub
	callers map[string]*route.Caller
	// ranked has the region's sites, canvassers first.
	ranked     []string
	down, last group.ID

	mu sync.Mutex
	// sent counts each site's messages to each other, and queries all that cells have answered.
	sent    map[string]map[string]int
	queries int
}

func withCanvassed(t *testing.T, cells int, shares bool, test func(*testing.T, *canvassed)) {
	bubble.Test(t, func(t *testing.T) {
		layout := topologytest.Reference(2, max(cells, askingSites))
		f := &canvassed{hub: transporttest.NewHub(), callers: map[string]*route.Caller{}, sent: map[string]map[string]int{}}
		f.down, f.last = group.Cell(1, 1), group.Cell(1, 1)+group.ID(cells-1)
		defer f.hub.Close()
		f.hub.Drop(f.count)
		f.ranked = rendezvous.Ranked("canvasser", layout.Regions[1].SiteNames())[:askingSites]
		for _, site := range f.ranked {
			table := route.NewTable()
			table.SetHome("home", f.down, 1)
			for i := range cells {
				table.Learn(f.down+group.ID(i), []string{fmt.Sprintf("r0-s%d", i)}, 0)
			}
			f.callers[site] = route.NewCaller(route.Config{
				Site: site, Network: f.hub.Join(site), Topology: func() *topology.Topology { return layout }, Table: table,
				Strain: func() strain.Reading { return strain.Reading{} }, SharesCanvasses: func() bool { return shares },
			})
			defer f.callers[site].Close()
		}
		for i := 1; i < cells; i++ {
			f.serveAt(t, fmt.Sprintf("r0-s%d", i))
		}
		test(t, f)
	})
}

func (f *canvassed) count(m transporttest.Message) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.sent[m.From] == nil {
		f.sent[m.From] = map[string]int{}
	}
	f.sent[m.From][m.To]++
	return false
}

func (f *canvassed) serveAt(t *testing.T, site string) {
	network := f.hub.Join(site)
	network.Handle(transport.KindGroup, func(from string, payload []byte) {
		envelope, query, answer := &wire.Envelope{}, &wire.Query{}, &wire.Answer{Stats: &wire.Stats{}}
		require.NoError(t, envelope.UnmarshalVT(payload))
		require.NoError(t, query.UnmarshalVT(envelope.Request.Query))
		if group.ID(envelope.Group) == f.last {
			answer.Stats.Homes = []*wire.HomeState{{Name: "home", Epoch: 2}}
			list := &hostwire.HostList{Home: "r0-s0"}
			for _, host := range query.GetHosts().GetFind() {
				if host < 10 {
					list.Listings = append(list.Listings, &hostwire.Listing{Host: host, Revision: 7})
				}
			}
			answer.Hosts = []*hostwire.HostList{list}
		}
		reply := stream.Refusal(envelope, wire.Reply_OK)
		reply.Leader, reply.Term, reply.Body, reply.Status = site, 1, wire.Encode(answer), &wire.ReplicaStatus{Standing: true}
		f.mu.Lock()
		f.queries++
		f.mu.Unlock()
		network.Send(from, transport.LaneRequest, transport.KindReply, wire.Encode(reply))
	})
}

// allAsk has some sites look for a host each and for the home, all at once, and checks what they find.
func (f *canvassed) allAsk(t *testing.T, sites []string) {
	var asking sync.WaitGroup
	for i, site := range sites {
		asking.Go(func() {
			var found, listed []uint64
			f.callers[site].FindHosts(t.Context(), []uint64{uint64(i), 1000}, func(lists []*hostwire.HostList) {
				for _, listing := range lists[0].Listings {
					found = append(found, listing.Host)
				}
			})
			if i < 10 {
				listed = []uint64{uint64(i)}
			}
			require.Equal(t, listed, found, site)
		})
		asking.Go(func() {
			_, cell, err := f.callers[site].QueryHome(t.Context(), "home", route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Get{Get: "home/key"}}})
			require.NoError(t, err, site)
			require.Equal(t, f.last, cell)
		})
	}
	asking.Wait()
}

// costOfAPlainNode is the most peers and messages that any site but a canvasser has had.
func (f *canvassed) costOfAPlainNode() (peers, messages int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, site := range f.ranked[3:] {
		sum := 0
		for _, count := range f.sent[site] {
			sum += count
		}
		peers, messages = max(peers, len(f.sent[site])), max(messages, sum)
	}
	return peers, messages
}

func TestAPlainNodeFindsHostsAndHomesAtACostThatDoesNotGrowWithTheCells(t *testing.T) {
	for _, cells := range []int{10, 100, 600} {
		withCanvassed(t, cells, true, func(t *testing.T, f *canvassed) {
			f.allAsk(t, f.ranked)
			peers, messages := f.costOfAPlainNode()
			t.Logf("%d cells: a plain node sent %d messages to %d peers, and the cells answered %d queries", cells, messages, peers, f.queries)
			require.LessOrEqual(t, peers, 5)
			require.LessOrEqual(t, messages, 25)
			require.LessOrEqual(t, f.queries, 5*cells+2*askingSites, "the region shares its questions")
		})
	}
}

func TestUntilAllNodesCanCanvassEachAsksTheCellsItself(t *testing.T) {
	withCanvassed(t, 100, false, func(t *testing.T, f *canvassed) {
		f.hub.Drop(func(m transporttest.Message) bool {
			return f.count(m) || m.Kind == transport.KindCanvass && m.From != m.To
		})
		f.allAsk(t, f.ranked)
		peers, messages := f.costOfAPlainNode()
		t.Logf("a plain node sent %d messages to %d peers, and the cells answered %d queries", messages, peers, f.queries)
		require.GreaterOrEqual(t, peers, 100)
	})
}

func TestOtherSitesStandInForCanvassersThatAreDown(t *testing.T) {
	withCanvassed(t, 100, true, func(t *testing.T, f *canvassed) {
		for _, site := range f.ranked[:3] {
			f.hub.Leave(site)
		}
		f.allAsk(t, f.ranked[3:])
	})
}

func TestACanvasserThatReachesNoCellLeavesNoQuestionOpenForLong(t *testing.T) {
	withCanvassed(t, 100, true, func(t *testing.T, f *canvassed) {
		f.hub.Drop(func(m transporttest.Message) bool { return m.From == f.ranked[0] && m.Kind != transport.KindCanvass })
		asker, began := f.callers[f.ranked[5]], time.Now()
		_, cell, err := asker.QueryHome(t.Context(), "home", route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Get{Get: "home/key"}}})
		require.NoError(t, err)
		require.Equal(t, f.last, cell)
		require.Less(t, time.Since(began), 12*time.Second)
		finds := 0
		for range 3 {
			asker.FindHosts(t.Context(), []uint64{1}, func([]*hostwire.HostList) { finds++ })
		}
		require.Equal(t, 2, finds)
	})
}
