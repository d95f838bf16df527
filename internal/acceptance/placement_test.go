package acceptance

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

var placementTests = map[string]func(user){
	"queries-spread-and-add-up": func(u user) {
		for _, site := range []int{0, 1, 3} {
			var hosts []client.HostReport
			for i := range 4 {
				attrs := map[string]float64{"cpu": float64(20*i + site), "watts": 100, "shelf": float64(i % 2)}
				hosts = append(hosts, client.HostReport{ID: fmt.Sprint("w", site, "-", i), Attrs: attrs})
			}
			u.keepReporting(site, hosts...)
		}
		c, where := u.dial(4), "exists watts"
		u.found(c, client.Query{Where: where}, 12)
		var best []string
		for _, host := range u.found(c, client.Query{Where: where, OrderBy: "cpu", Per: "region", MaxPer: 1}, 2).Hosts {
			best = append(best, host.ID)
		}
		require.Equal(u, []string{"w0-0", "w3-0"}, best)
		u.found(c, client.Query{Where: where, Per: "shelf", MaxPer: 3, Count: true}, 6)
		answer := u.found(c, client.Query{Where: where, GroupBy: "region", Sum: []string{"watts"}}, 12)
		require.Equal(u, "[{r0 8 map[watts:800]} {r1 4 map[watts:400]}]", fmt.Sprint(answer.Totals))
		require.GreaterOrEqual(u, answer.Census.Expected, 12)

		printed := u.kestrel(2, "search", where, "--sum", "watts", "--trust-near-clocks").exits(0).next()
		require.Equal(u, "[map[hosts:12 key: sums:map[watts:1200]]]", fmt.Sprint(printed["totals"]))
		printed = u.kestrel(2, "search", where, "--max-per", "site=1", "--near", "r0-s1").exits(0).next()
		var sites []any
		for _, host := range printed["hosts"].([]any) {
			sites = append(sites, host.(map[string]any)["site"])
		}
		require.Equal(u, []any{"r0-s1", "r0-s0", "r1-s1"}, sites)
		for _, bad := range [][]any{
			{"--max-per", "site"}, {"--max-per", "site=0"}, {"--max-per", "a b=1"}, {"--near", "nowhere"}, {"--among-best", "5"},
			{"--near", "r0-s0", "--order-by", "cpu"}, {"--sum", "watts", "--limit", "1"}, {"--sum", "watts,watts"},
			{"--order-by", "cpu", "--limit", "5", "--among-best", "4"},
		} {
			u.kestrel(2, append([]any{"search"}, bad...)...).exits(2)
		}
	},
	"a-host-with-an-unknown-home-is-not-offered": func(u user) {
		bays := map[string]float64{"bays_capacity": 4}
		u.keepReporting(2,
			client.HostReport{ID: "bay-odd", Attrs: bays, Labels: map[string]string{"reserve_in": "misspelt"}},
			client.HostReport{ID: "bay-sound", Attrs: bays, Labels: map[string]string{"reserve_in": u.Sites[1].Name}})
		c := u.dial(0)
		u.found(c, client.Query{Where: "exists bays_capacity"}, 2)
		session, err := c.Open(u.Context(), client.Controller{Name: "placer"})
		require.NoError(u, err)
		host, _, err := session.Place(u.Context(), client.Query{}, map[string]int64{"bays": 1}, nil)
		require.NoError(u, err)
		require.Equal(u, "bay-sound", host.ID)
		require.Equal(u, "bay-sound", u.found(c, client.Query{Where: "exists bays_left"}, 1).Hosts[0].ID)
	},
	"ended-reservations-make-way-under-a-quota": func(u user) {
		home, c := u.Sites[4].Name, u.dial(0)
		u.start(launchtest.Binary(u), "admin", "quota", home+"/reserved/", "--records", "1", "--addr", u.Sites[0].Addr).exits(0)
		for i := range 3 {
			host, err := client.NewHost(fmt.Sprint("host", i), map[string]float64{"cores_capacity": 1}, map[string]string{"reserve_in": home})
			require.NoError(u, err)
			session, err := c.Open(u.Context(), client.Controller{Name: "brief"})
			require.NoError(u, err)
			_, err = session.Reserve(u.Context(), host, map[string]int64{"cores": 1}, nil)
			require.NoError(u, err)
			require.NoError(u, session.Close(u.Context()))
		}
	},
	"a-pools-reservation-outlives-its-maker": func(u user) {
		home, where, c := u.Sites[3].Name, `id = "rack/9"`, u.dial(0)
		u.keepReporting(3, client.HostReport{ID: "rack/9", Attrs: map[string]float64{"cores_capacity": 4}, Labels: map[string]string{"reserve_in": home}})
		host, all := u.found(c, client.Query{Where: where + " and cores_left = 4"}, 1).Hosts[0], map[string]int64{"cores": 4}
		maker := u.kestrel(1, "reserve", where, "cores=4", "--pool", "functions")
		key := maker.event("reserved")["key"].(string)
		rival, err := c.Open(u.Context(), client.Controller{Name: "rival", TTL: longTTL})
		require.NoError(u, err)
		isBooked := func() {
			_, err := rival.Reserve(u.Context(), host, map[string]int64{"cores": 1}, nil)
			require.ErrorIs(u, err, client.ErrHeld)
		}
		maker.signal(syscall.SIGKILL)
		u.eventually("the reservation has no owner", func() bool {
			isBooked()
			return u.record(c, key).Owner == ""
		})
		isBooked()

		leases := make(chan *client.Lease, 8)
		work := func(_ context.Context, lease *client.Lease) { leases <- lease }
		_, err = c.Open(u.Context(), client.Controller{Name: "heir", Pool: "functions", Capacity: 1, TTL: longTTL, Work: work})
		require.NoError(u, err)
		inherited := receive(u, leases)
		id, amounts := inherited.Reserved()
		require.Equal(u, []any{"rack/9", all}, []any{id, amounts})
		isBooked()
		require.NoError(u, inherited.Delete(u.Context()))
		_, err = rival.Reserve(u.Context(), host, all, nil)
		require.NoError(u, err)
	},
	"rivals-share-a-host-and-never-overbook-it": func(u user) {
		home, where := u.Sites[2].Name, `id = "rack/7"`
		u.keepReporting(2, client.HostReport{ID: "rack/7", Attrs: map[string]float64{"cores_capacity": 10}, Labels: map[string]string{"reserve_in": home}})
		c := u.dial(0)
		left := func(cores int) client.Host {
			return u.found(c, client.Query{Where: fmt.Sprint(where, " and cores_left = ", cores)}, 1).Hosts[0]
		}
		host, three := left(10), map[string]int64{"cores": 3}
		var mutex sync.Mutex
		var holders []*client.Session
		u.eventually("three rivals have a part", func() bool {
			var rivals sync.WaitGroup
			for site := range 5 {
				session, err := u.dial(site).Open(u.Context(), client.Controller{Name: "rival"})
				require.NoError(u, err)
				rivals.Go(func() {
					if _, err := session.Reserve(u.Context(), host, three, nil); !errors.Is(err, client.ErrHeld) && assert.NoError(u, err) {
						mutex.Lock()
						defer mutex.Unlock()
						holders = append(holders, session)
					}
				})
			}
			rivals.Wait()
			return len(holders) >= 3
		})
		require.Len(u, holders, 3)
		left(1)
		_, _, err := holders[0].Place(u.Context(), client.Query{Where: where}, three, nil)
		require.ErrorIs(u, err, client.ErrHeld)
		for _, bad := range []map[string]int64{nil, {"cores": 0}, {"cores": -1}, {"gpus": 1}} {
			_, err = holders[0].Reserve(u.Context(), host, bad, nil)
			require.ErrorIs(u, err, client.ErrInvalid)
		}

		require.NoError(u, holders[0].Close(u.Context()))
		left(4)
		tool := u.kestrel(0, "reserve", where, "cores=4")
		tool.event("reserved")
		left(0)
		tool.signal(syscall.SIGTERM).exits(0)
		left(4)
		u.eventually("only the two live reservations have records", func() bool {
			records := 0
			for _, err := range c.List(u.Context(), client.Filter{Prefix: home + "/reserved/"}) {
				require.NoError(u, err)
				records++
			}
			return records == 2
		})
	},
}
