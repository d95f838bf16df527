package mapcache

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
)

// world is a fleet's map clients, with no gossip running, and scripted groups on a fake clock.
type world struct {
	t       *testing.T
	hub     *transporttest.Hub
	clients map[string]*Client

	mu    sync.Mutex
	truth directory.Atlas
	homes map[group.ID][]*wire.HomeState
	down  map[group.ID]bool
}

func withWorld(t *testing.T, fleet *topology.Topology, blank string, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, hub: transporttest.NewHub(), clients: map[string]*Client{}, homes: map[group.ID][]*wire.HomeState{}, down: map[group.ID]bool{}}
		defer w.hub.Close()
		w.truth, _ = w.truth.With(directory.Founding(fleet)...)
		for name, home := range w.truth.Homes() {
			w.homes[group.ID(home.Group)] = append(w.homes[group.ID(home.Group)], &wire.HomeState{Name: name})
		}
		layout := func() *topology.Topology { return fleet }
		for site := range fleet.Sites() {
			founding := w.truth
			if site.Name == blank {
				founding = nil
			}
			cache, err := Open(t.TempDir(), "id", founding, quiet)
			require.NoError(t, err)
			network := w.hub.Join(site.Name)
			caller := route.NewCaller(route.Config{Site: site.Name, Network: network, Topology: layout, Table: route.NewTable()})
			defer caller.Close()
			client := NewClient(NewGossip(site.Name, network, cache, layout), caller)
			w.clients[site.Name] = client
			network.Handle(transport.KindGroup, func(from string, payload []byte) { w.serve(network, site.Name, from, payload) })
			network.Handle(transport.KindDirectory, func(from string, payload []byte) {
				message := &wire.DirectoryMessage{}
				require.NoError(t, message.UnmarshalVT(payload))
				client.Gossip.Receive(from, message)
			})
		}
		test(w)
		time.Sleep(time.Minute)
	})
}

func (w *world) serve(network transport.Network, site, from string, payload []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	envelope := &wire.Envelope{}
	require.NoError(w.t, envelope.UnmarshalVT(payload))
	id, reply := group.ID(envelope.Group), stream.Refusal(envelope, wire.Reply_OK)
	switch reply.Leader, reply.Term = site, 1; {
	case w.down[id]:
		return
	case id.IsCell():
		reply.Body = wire.Encode(&wire.Answer{Stats: &wire.Stats{Homes: w.homes[id]}})
	case len(envelope.Request.GetCommand()) > 0:
		change := &wire.Change{}
		require.NoError(w.t, change.UnmarshalVT(envelope.Request.Command))
		w.commit(id, change)
	default:
		reply.Body = wire.Encode(w.truth.Map(id))
	}
	network.Send(from, transport.LaneRequest, transport.KindReply, wire.Encode(reply))
}

func (w *world) commit(id group.ID, change *wire.Change) {
	next, err := directory.Changed(w.truth.Map(id), change)
	require.NoError(w.t, err)
	w.truth, _ = w.truth.With(next)
}

func (w *world) set(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

// addCell gives the first region a new cell with a new home, as a steward at the site would.
func (w *world) addCell(steward string, voters ...string) group.ID {
	cell := group.Cell(1, 99)
	w.set(func() {
		for id, change := range map[group.ID]*wire.Change{
			group.Root: {Homes: []*wire.HomeEntry{{Name: "new", Group: uint64(group.Region(1))}}},
			group.Region(1): {
				Quorums: []*wire.Quorum{{Group: uint64(cell), Voters: voters, Desired: voters}}, Homes: []*wire.HomeEntry{{Name: "new", Group: uint64(cell)}},
			},
		} {
			change.Version = w.truth.Map(id).Version
			w.commit(id, change)
		}
	})
	require.NoError(w.t, w.clients[steward].Refresh(w.t.Context()))
	require.NoError(w.t, w.clients[steward].Publish(w.t.Context(), cell))
	w.set(func() { w.homes[cell] = []*wire.HomeState{{Name: "new"}} })
	return cell
}

// idle lists the sites that vote in no cell.
func (w *world) idle() (sites []string) {
	for site := range w.clients {
		if !slices.ContainsFunc(w.truth.Cells(), func(p directory.Placed) bool { return p.Names(site) }) {
			sites = append(sites, site)
		}
	}
	slices.Sort(sites)
	return sites
}

func TestAStaleNodeFindsEveryHomeOrRefuses(t *testing.T) {
	for name, test := range map[string]struct {
		down    []group.ID
		refused bool
	}{
		"from the directories":    {},
		"without the root":        {down: []group.ID{group.Root}},
		"without any parent":      {down: []group.ID{group.Root, group.Region(1), group.Region(2), group.Region(3)}},
		"without some other cell": {down: []group.ID{group.Cell(2, 1)}},
		"without both":            {down: []group.ID{group.Region(1), group.Cell(2, 1)}, refused: true},
	} {
		t.Run(name, func(t *testing.T) {
			withWorld(t, topologytest.Reference(3, 20), "", func(w *world) {
				idle := w.idle()
				cell := w.addCell(idle[0], idle[:3]...)
				w.set(func() {
					for _, id := range test.down {
						w.down[id] = true
					}
				})
				lister, counter := w.clients[idle[3]], w.clients[idle[4]]
				atlas, err := counter.Current(w.t.Context())
				homesErr := lister.ResolveHomes(w.t.Context(), "ne")
				if test.refused {
					require.ErrorIs(t, err, route.ErrRefused)
					require.ErrorIs(t, homesErr, route.ErrRefused)
					return
				}
				require.NoError(t, err)
				require.NoError(t, homesErr)
				require.Equal(t, len(w.truth.Cells()), len(atlas.Cells()))
				require.Equal(t, map[group.ID][]string{cell: {"new"}}, lister.caller.Table().Homes(func(home string) bool { return home == "new" }))
			})
		})
	}
}

func TestANodeWithoutMapsRefusesAndThenFetchesThemOverTCP(t *testing.T) {
	const blank = "r0-s10"
	withWorld(t, topologytest.Reference(3, 20), blank, func(w *world) {
		client := w.clients[blank]
		_, err := client.Current(w.t.Context())
		require.ErrorIs(t, err, route.ErrRefused)
		require.ErrorIs(t, client.ResolveHomes(w.t.Context(), ""), route.ErrRefused)

		w.hub.Drop(func(m transporttest.Message) bool { return m.Lane == transport.LaneDatagram })
		ctx, stop := context.WithCancel(w.t.Context())
		defer stop()
		go client.Gossip.Run(ctx, quiet)
		time.Sleep(comparePeriod)
		require.True(t, client.Atlas().Complete())

		// It goes on asking for as long as it hears no neighbour.
		w.addCell("r1-s0", "r1-s0")
		for site, other := range w.clients {
			if site != blank {
				other.Learn(w.truth...)
			}
		}
		time.Sleep(deafAfter + comparePeriod)
		require.Equal(t, len(w.truth.Cells()), len(client.Atlas().Cells()))
	})
}

func TestNewAddressesAreSavedAtOnce(t *testing.T) {
	withWorld(t, topologytest.Reference(3, 2), "", func(w *world) {
		client, region := w.clients["r0-s0"], w.truth.Map(group.Region(2))
		ctx, stop := context.WithCancel(w.t.Context())
		defer stop()
		go client.Gossip.Run(ctx, quiet)
		for _, addr := range []string{"first.test:1", "second.test:1"} {
			var err error
			region, err = directory.Changed(region, &wire.Change{Version: region.Version, Sites: []*wire.SiteEntry{{Name: "r1-s0", PeerAddr: addr}}})
			require.NoError(t, err)
			client.Learn(region)
			time.Sleep(comparePeriod + announceGap)
			onDisk, err := Open(filepath.Dir(client.path), "id", nil, quiet)
			require.NoError(t, err)
			site, _ := onDisk.Atlas().Site("r1-s0")
			require.Equal(t, addr, site.GetPeerAddr())
		}
	})
}

func TestAStartingNodeAsksUntilItsMapsAreCurrent(t *testing.T) {
	withWorld(t, topologytest.Reference(3, 20), "", func(w *world) {
		rootVoters, idle := directory.Quorum(w.truth.Root(), group.Root).Voters, w.idle()
		idle = slices.DeleteFunc(idle, func(site string) bool { return slices.Contains(rootVoters, site) })
		root, err := directory.Changed(w.truth.Root(), &wire.Change{Version: 1, Retired: []*wire.RetiredCell{{Group: uint64(group.Cell(1, 1))}}})
		require.NoError(t, err)
		// Every node has just started, so the word of any but the root's voters is worth nothing.
		for _, site := range rootVoters[:3] {
			w.clients[site].Learn(root)
		}
		w.clients[idle[0]].Gossip.Settle(w.t.Context(), rootVoters)
		require.True(t, w.clients[idle[0]].Atlas().Retired(group.Cell(1, 1)))

		w.hub.Drop(func(transporttest.Message) bool { return true })
		began := time.Now()
		w.clients[idle[1]].Gossip.Settle(w.t.Context(), rootVoters)
		require.Equal(t, settleTimeout, time.Since(began), "it starts without anyone")
	})
}

func TestTheRootListsACellBeforeItsFirstHome(t *testing.T) {
	withWorld(t, topologytest.Reference(3, 20), "", func(w *world) {
		idle := w.idle()
		cell := w.addCell(idle[0], idle[0])
		w.set(func() {
			for _, placed := range w.truth.Groups() {
				w.down[placed.ID] = placed.ID != group.Root
			}
		})
		w.hub.Drop(func(m transporttest.Message) bool { return m.Kind == transport.KindDirectory })
		stale := w.clients[idle[1]]
		_, err := stale.Read(w.t.Context(), group.Root)
		require.NoError(t, err)
		require.Contains(t, stale.Atlas().Root().Cells, uint64(cell))
	})
}

func TestOnlyAnUnlistedCellWaitsForTheRoot(t *testing.T) {
	withWorld(t, topologytest.Reference(3, 20), "", func(w *world) {
		idle := w.idle()
		client, cell := w.clients[idle[0]], w.addCell(idle[0], idle[0])
		w.set(func() { w.down[group.Root], w.homes[cell] = true, nil })
		require.NoError(t, client.Publish(w.t.Context(), cell))

		unlisted := cell + 1
		client.caller.Table().Learn(unlisted, idle[:1], 1)
		err := client.Publish(w.t.Context(), unlisted)
		require.ErrorIs(t, err, route.ErrRefused)
		require.ErrorContains(t, err, "the root must list")
	})
}

func TestAnEarlierReleasesCellsAreListedOnceEveryRegionHasAnswered(t *testing.T) {
	withWorld(t, topologytest.Reference(3, 20), "", func(w *world) {
		client, unseen := w.clients[w.idle()[0]], group.Cell(2, 99)
		want := append(slices.Clone(w.truth.Root().Cells), uint64(unseen))
		w.set(func() {
			root := proto.CloneOf(w.truth.Root())
			root.Version, root.Cells, root.ListsAllCells = 2, nil, false
			w.truth, _ = w.truth.With(root)
			client.Learn(root)
			voters := []string{"r1-s0"}
			w.commit(group.Region(2), &wire.Change{Version: 1, Quorums: []*wire.Quorum{{Group: uint64(unseen), Voters: voters, Desired: voters}}})
			w.down[group.Region(2)] = true
		})
		require.Error(t, client.ListOlderCells(w.t.Context()))
		require.False(t, client.Atlas().Root().ListsAllCells)

		w.set(func() { w.down[group.Region(2)] = false })
		require.NoError(t, client.ListOlderCells(w.t.Context()))
		require.True(t, w.truth.Root().ListsAllCells)
		require.ElementsMatch(t, want, w.truth.Root().Cells)

		w.set(func() { w.down[group.Region(2)] = true })
		require.NoError(t, client.ListOlderCells(w.t.Context()), "it is done once")
	})
}

func TestOnlyTheRootCallsAHomeUnknown(t *testing.T) {
	withWorld(t, topologytest.Reference(3, 20), "", func(w *world) {
		client := w.clients[w.idle()[0]]
		require.ErrorIs(t, client.ResolveHome(w.t.Context(), "late"), route.ErrUnknownHome)
		w.set(func() { w.down[group.Root] = true })
		err := client.ResolveHome(w.t.Context(), "late")
		require.Error(t, err)
		require.NotErrorIs(t, err, route.ErrUnknownHome)
	})
}
