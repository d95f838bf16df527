package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
)

// addHomes deals so many homes to the two cells in turn. Some names sort otherwise than their keys.
func (c *cluster) addHomes(count int) (names []string, cells []group.ID) {
	var adding sync.WaitGroup
	for i := range count {
		name, cell := fmt.Sprintf("h%03d%s", i/2, []string{"", "-b"}[i%2]), []group.ID{east, west}[i%2]
		names, cells = append(names, name), append(cells, cell)
		adding.Go(func() { c.do(cell, &wire.Operation{Kind: &wire.Operation_AddHome{AddHome: &wire.AddHome{Home: name}}}) })
		for _, node := range c.nodes {
			node.caller.Table().SetHome(name, cell, 1)
		}
		if i%50 == 49 {
			adding.Wait()
		}
	}
	adding.Wait()
	return names, cells
}

// listAll returns each record as its key, and the length of its value.
func (c *cluster) listAll(api kestrelv1.OwnershipClient, request *kestrelv1.ListRequest) (found []string) {
	for more := true; more; more = request.After != "" {
		page, err := api.List(c.ctx, request)
		require.NoError(c.t, err)
		if request.Limit > 0 {
			require.LessOrEqual(c.t, len(page.Records), int(request.Limit))
		}
		for _, record := range page.Records {
			found = append(found, fmt.Sprint(record.Key, " ", len(record.Value)))
		}
		request.After, request.ReadAt = page.Next, page.ReadAt
	}
	return found
}

func TestAListAsksByCellAndNotByHome(t *testing.T) {
	c := newLoneCluster(t)
	names, _ := c.addHomes(600)
	owner := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"})
	owner.hold(names[0]+"/a", "1")
	owner.hold(names[599]+"/z", "22")
	var sent atomic.Int32
	c.hub.Drop(func(m transporttest.Message) bool {
		if m.From == "r1-s1" && m.Kind == transport.KindGroup {
			sent.Add(1)
		}
		return false
	})
	found := c.listAll(c.api("r1-s1", auth.Anyone), &kestrelv1.ListRequest{Values: true})
	require.Equal(t, []string{names[0] + "/a 1", names[599] + "/z 2"}, found)
	require.Positive(t, sent.Load())
	require.Less(t, sent.Load(), int32(len(names)/6))
}

func TestAListOfManyHomesHasEachRecordOnceAndInOrder(t *testing.T) {
	c := newLoneCluster(t)
	names, cells := c.addHomes(60)
	random := rand.New(rand.NewPCG(1, 2))
	owners := map[string]*controller{}
	sizes, ownerOf := map[string]int{}, map[string]string{}
	for _, name := range []string{"ann", "bob"} {
		owners[name] = c.open(c.nodes["r0-s1"].addr, client.Controller{Name: name})
	}
	for _, home := range names {
		var holding sync.WaitGroup
		for i := range []int{0, 0, 0, 1, 2, 9}[random.IntN(6)] {
			key, size, owner := fmt.Sprint(home, "/", i), []int{0, 9, 9, 9, 9, 9, 30_000, 600_000}[random.IntN(8)], []string{"ann", "bob"}[random.IntN(2)]
			sizes[key], ownerOf[key] = size, owner
			holding.Go(func() { owners[owner].hold(key, strings.Repeat("v", size)) })
		}
		holding.Wait()
	}
	// The node that lists has yet to hear of some moves, and knows of homes that no cell has created.
	for i, home := range names {
		if i%7 == 3 && !slices.ContainsFunc([]string{"/0", "/1", "/2"}, func(key string) bool { return sizes[home+key] > 9 }) && ownerOf[home+"/8"] == "" {
			c.move(home, cells[i], cells[i^1], 1, func() {})
		}
		if i%9 == 0 {
			c.nodes["r1-s1"].caller.Table().SetHome(home+"-new", cells[i], 0)
		}
	}
	api := c.api("r1-s1", auth.Anyone)
	for _, request := range []*kestrelv1.ListRequest{
		{Values: true}, {}, {Limit: 1}, {Limit: 7}, {Limit: 7, Values: true}, {Owner: "ann"}, {Owner: "bob", Limit: 3, Values: true},
		{Prefix: "h01", Values: true}, {After: "h010/0"}, {Owner: "nobody"},
	} {
		var want []string
		for key, size := range sizes {
			if !request.Values {
				size = 0
			}
			if strings.HasPrefix(key, request.Prefix) && key > request.After && (request.Owner == "" || request.Owner == ownerOf[key]) {
				want = append(want, fmt.Sprint(key, " ", size))
			}
		}
		slices.Sort(want)
		asked := request.String()
		require.Equal(t, want, c.listAll(api, request), asked)
	}
}
