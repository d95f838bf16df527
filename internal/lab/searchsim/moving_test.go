package searchsim

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
)

// mover is a host that changes its site, its values and its rack. It remembers every report.
type mover struct {
	plainHost
	reports []plainHost
	times   []time.Duration
}

type movers struct {
	*Sim
	hosts []*mover
}

func (w *movers) change(h *mover) {
	if w.random.IntN(3) > 0 || h.site == nil {
		h.site = w.Sites[w.random.IntN(len(w.Sites))]
	}
	if w.random.IntN(2) == 0 || h.attrs == nil {
		h.attrs = map[string]float64{"cpu": float64(w.random.IntN(60)), "zero": math.Copysign(0, w.random.Float64()-.5)}
	}
	if w.random.IntN(8) == 0 || h.labels == nil {
		h.labels = map[string]string{"rack": fmt.Sprint("k", w.random.IntN(20))}
	}
}

func (w *movers) reportAll() {
	for _, site := range w.Sites {
		var builder table.Builder
		var rows []gossip.Report
		for _, h := range w.hosts {
			if h.site == site {
				h.reports, h.times = append(h.reports, h.plainHost), append(h.times, w.now)
				rows = append(rows, gossip.Report{Row: builder.Row(h.id, h.attrs, h.labels)})
			}
		}
		w.sendReports(site, rows, w.read(&site.client), reportAttempts)
	}
	w.after(time.Second, nil, w.reportAll)
}

// drawRequest gives every valid combination of order, nearness, spread, limit, choice and totals.
func (w *movers) drawRequest() *kestrelv1.SearchRequest {
	r := &kestrelv1.SearchRequest{}
	name := []string{"site", "region", "rack", "rack", "cpu", "zero"}[w.random.IntN(6)]
	if w.random.IntN(8) == 0 {
		r.GroupBy, r.Sum = name, []string{"cpu"}
		return r
	}
	if w.random.IntN(3) > 0 {
		r.Per, r.MaxPer = name, 1+w.random.Uint32N(4)
	}
	if w.random.IntN(3) > 0 {
		r.Limit = 1 + w.random.Uint32N(8)
	}
	switch w.random.IntN(3) {
	case 0:
		r.Near = w.Sites[w.random.IntN(len(w.Sites))].Name
	case 1:
		r.OrderBy, r.Descending = "cpu", w.random.IntN(2) == 0
		if r.Limit > 0 && w.random.IntN(4) == 0 {
			r.AmongBest = r.Limit + w.random.Uint32N(8)
		}
	}
	return r
}

// plainModel judges one answer by the reports of the last five seconds.
type plainModel struct {
	*Sim
	*kestrelv1.SearchRequest
	// matching has each host's reports that match, and sure the hosts whose reports all do.
	matching map[string][]plainHost
	sure     []string
}

func (w *movers) model(request *kestrelv1.SearchRequest, bound int) plainModel {
	m := plainModel{Sim: w.Sim, SearchRequest: request, matching: map[string][]plainHost{}}
	for _, h := range w.hosts {
		first, _ := slices.BinarySearch(h.times, w.now-handover.Window)
		recent := h.reports[first:]
		m.matching[h.id] = slices.DeleteFunc(slices.Clone(recent), func(r plainHost) bool { return r.attrs["cpu"] >= float64(bound) })
		if len(m.matching[h.id]) == len(recent) {
			m.sure = append(m.sure, h.id)
		}
	}
	return m
}

func (h plainHost) key(name string) string {
	return map[string]string{"site": h.site.Name, "region": h.site.Region, "rack": h.labels["rack"], "cpu": fmt.Sprint(h.attrs["cpu"]), "zero": "0"}[name]
}

func (m plainModel) rank(h plainHost) float64 {
	switch near := m.Site(m.Near); {
	case m.Descending:
		return -h.attrs["cpu"]
	case m.OrderBy != "":
		return h.attrs["cpu"]
	case near == nil || near == h.site:
		return 0
	case near.Region == h.site.Region:
		return 1
	default:
		return 2 + m.Fleet.RoundTrip(near.Region, h.site.Region).Seconds()
	}
}

func (m plainModel) checkHosts(answer Answer) error {
	var all []float64
	shares, returned := map[string][]float64{}, map[string]bool{}
	for _, row := range answer.Rows {
		i := slices.IndexFunc(m.matching[row.ID], func(r plainHost) bool {
			return r.site.Name == row.Site && maps.Equal(r.attrs, row.Attrs()) && maps.Equal(r.labels, row.Labels())
		})
		if i < 0 || returned[row.ID] {
			return fmt.Errorf("%s came twice, or made no such report", row.ID)
		}
		report := m.matching[row.ID][i]
		key := report.key(m.Per)
		returned[row.ID], all, shares[key] = true, append(all, m.rank(report)), append(shares[key], m.rank(report))
		if m.MaxPer > 0 && len(shares[key]) > int(m.MaxPer) {
			return fmt.Errorf("%s has too many hosts", key)
		}
	}
	switch {
	case m.AmongBest == 0 && !slices.IsSorted(all):
		return fmt.Errorf("the ranks are out of order: %v", all)
	case len(answer.Missing) > 0:
		return nil
	case m.AmongBest > 0 && answer.LimitReached:
		return m.checkChoice(slices.Max(all))
	}
	for _, id := range m.sure {
		excused := func(r plainHost) bool {
			fullOfBetter := func(ranks []float64, room uint32) bool {
				return room > 0 && len(ranks) == int(room) && slices.Max(ranks) <= m.rank(r)
			}
			return fullOfBetter(all, m.Limit) || fullOfBetter(shares[r.key(m.Per)], m.MaxPer)
		}
		if !returned[id] && !slices.ContainsFunc(m.matching[id], excused) {
			return fmt.Errorf("an unflagged answer lacks %s", id)
		}
	}
	return nil
}

// checkChoice counts the hosts that surely came before the worst that was chosen.
func (m plainModel) checkChoice(worst float64) error {
	shares, better := map[string]uint32{}, uint32(0)
	for _, id := range m.sure {
		key := m.matching[id][0].key(m.Per)
		if slices.ContainsFunc(m.matching[id], func(r plainHost) bool { return r.key(m.Per) != key || m.rank(r) >= worst }) {
			continue
		}
		if shares[key]++; m.MaxPer == 0 || shares[key] <= m.MaxPer {
			better++
		}
	}
	if better >= m.AmongBest {
		return fmt.Errorf("%d hosts were better than one that was chosen", better)
	}
	return nil
}

func (m plainModel) checkTotals(answer Answer) error {
	least, most := map[string]int{}, map[string]int{}
	for id, reports := range m.matching {
		// Each region counts for itself.
		places, keys := map[[2]string]bool{}, map[string]bool{}
		for _, r := range reports {
			places[[2]string{r.key(m.GroupBy), r.site.Region}], keys[r.key(m.GroupBy)] = true, true
		}
		for place := range places {
			most[place[0]]++
		}
		if len(keys) == 1 && len(answer.Missing) == 0 && slices.Contains(m.sure, id) {
			least[reports[0].key(m.GroupBy)]++
		}
	}
	for _, total := range answer.Totals {
		if total.Hosts < least[total.Key] || total.Hosts > most[total.Key] {
			return fmt.Errorf("%q has %d hosts, not %d to %d", total.Key, total.Hosts, least[total.Key], most[total.Key])
		}
		delete(least, total.Key)
	}
	if len(least) > 0 {
		return fmt.Errorf("an unflagged answer lacks the totals %v", least)
	}
	return nil
}

func newMovers(seed uint64, hosts int) *movers {
	fleet := topologytest.Fleet([]int{5, 2, 1}, func(a, b int) time.Duration { return time.Duration(20*(a+b)) * time.Millisecond })
	fleet.Search.SitesPerShard = []int{100, 3}[seed%2]
	w := &movers{Sim: New(Config{Seed: seed, Fleet: fleet})}
	for i := range hosts {
		w.hosts = append(w.hosts, &mover{plainHost: plainHost{id: fmt.Sprint("h", i)}})
		w.change(w.hosts[i])
	}
	w.reportAll()
	return w
}

// askFor7Seconds has any site make some requests, and judges their answers. It returns how many had no flag.
func (w *movers) askFor7Seconds(t *testing.T, draw func() *kestrelv1.SearchRequest) (unflagged int) {
	for range 350 {
		request, bound := draw(), 10+w.random.IntN(60)
		request.Query = fmt.Sprint("cpu < ", bound)
		w.Ask(w.Sites[w.random.IntN(len(w.Sites))], request, func(answer Answer) {
			check := plainModel.checkHosts
			if request.GroupBy != "" {
				check = plainModel.checkTotals
			}
			require.NoError(t, check(w.model(request, bound), answer), "%v; replay with -seed %d -seeds 1", request, w.Seed)
			if len(answer.Missing) == 0 {
				unflagged++
			}
		})
		w.Run(20 * time.Millisecond)
	}
	return unflagged
}

func TestEveryKindOfQueryAgreesWithAPlainModelWhileHostsMove(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		w, unflagged := newMovers(seed, 60), 0
		for _, moving := range []int{1, 3, 30, 10, 0} {
			w.Run(15 * time.Second)
			for range moving {
				w.change(w.hosts[w.random.IntN(len(w.hosts))])
			}
			if moving == 0 {
				w.Sites[w.random.IntN(len(w.Sites))].Side = 1
			}
			unflagged += w.askFor7Seconds(t, w.drawRequest)
		}
		require.Greater(t, unflagged, 500, "seed %d", seed)
	}
}

func TestSpreadsAgreeWithAPlainModelWhileSitesTurnToStandIns(t *testing.T) {
	for name, c := range map[string]struct {
		hosts   int
		request *kestrelv1.SearchRequest
	}{
		"the best of each site": {300, &kestrelv1.SearchRequest{OrderBy: "cpu", Limit: 3, Per: "site", MaxPer: 3}},
		"any of each rack":      {60, &kestrelv1.SearchRequest{Per: "rack", MaxPer: 2}},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
				w := newMovers(seed, c.hosts)
				w.Run(15 * time.Second)
				for _, h := range w.hosts {
					if h.site.index < 3 {
						h.site = w.Sites[h.site.index+1]
					}
				}
				require.Positive(t, w.askFor7Seconds(t, func() *kestrelv1.SearchRequest { return proto.CloneOf(c.request) }))
			}
		})
	}
}
