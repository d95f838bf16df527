package searchcheck

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/history"
)

var world = &World{Seed: 1, Sites: []Site{{"a", "r0"}, {"b", "r0"}}, Hosts: 400}

func second(n float64) history.Time { return history.Time(n * 1e6) }

func queryOf(is func(Query) bool) int { return slices.IndexFunc(Mix, is) }

// honest returns ten rounds of each site, and a right answer from the eighth.
func honest(query int) (*History, *Answer) {
	h := &History{}
	for number := range uint32(10) {
		for site := range world.Sites {
			h.Rounds = append(h.Rounds, Round{Site: site, Number: number, Made: second(float64(number))})
		}
	}
	a := &Answer{Query: query, Due: second(9.4), At: second(9.5), Returned: second(9.5)}
	for host := range world.Hosts {
		if report := world.Report(host, Round{Number: 8}); Mix[query].Matches(&report) && Mix[query].reaches(world.Sites[0], world.Sites[host%2]) {
			give(a, host, 8)
		}
	}
	h.Answers = []*Answer{a}
	return h, a
}

func give(a *Answer, host int, round uint32) {
	report := world.Report(host, Round{Number: round})
	a.Hosts = append(a.Hosts, int32(host))
	a.Fingerprints = append(a.Fingerprints, report.fingerprint(world.Sites[host%2].Name))
	a.AgesMs = append(a.AgesMs, uint16(9500-1000*round))
	a.Count++
}

func dropLast(a *Answer) int {
	a.Count--
	host := a.Hosts[a.Count]
	a.Hosts, a.Fingerprints, a.AgesMs = a.Hosts[:a.Count], a.Fingerprints[:a.Count], a.AgesMs[:a.Count]
	return int(host)
}

func TestEachPlantedBugBreaksItsRuleAlone(t *testing.T) {
	ownSite := queryOf(func(q Query) bool { return q.Scope == OwnSite })
	counted := queryOf(func(q Query) bool { return q.Count })
	ordered := queryOf(func(q Query) bool { return q.Descending })
	keep := func(a *Answer, count int) {
		for a.Count > count {
			dropLast(a)
		}
		a.LimitReached = true
	}
	for name, c := range map[string]struct {
		query int
		plant func(*History, *Answer)
		want  []Rule
	}{
		"none":            {ownSite, func(*History, *Answer) {}, nil},
		"a changed value": {ownSite, func(_ *History, a *Answer) { a.Fingerprints[0]++ }, []Rule{Invented}},
		"an old report":   {ownSite, func(_ *History, a *Answer) { give(a, dropLast(a), 4) }, []Rule{Stale}},
		"a young report":  {ownSite, func(_ *History, a *Answer) { give(a, dropLast(a), 5) }, nil},
		"a low age":       {ownSite, func(_ *History, a *Answer) { a.AgesMs[0] -= 2 }, []Rule{Understated}},
		"another site":    {ownSite, func(_ *History, a *Answer) { give(a, 1, 8) }, []Rule{Mismatch}},
		"a host twice":    {ownSite, func(_ *History, a *Answer) { give(a, 0, 7) }, []Rule{Duplicate}},
		"a host left out": {ownSite, func(_ *History, a *Answer) { dropLast(a) }, []Rule{Hidden}},
		"a flagged gap":   {ownSite, func(_ *History, a *Answer) { dropLast(a); a.Incomplete = true }, nil},
		"a false limit":   {ownSite, func(_ *History, a *Answer) { dropLast(a); a.LimitReached = true }, []Rule{Hidden, Miscounted}},
		"a lapse in reports": {ownSite, func(h *History, a *Answer) {
			dropLast(a)
			h.Rounds = slices.DeleteFunc(h.Rounds, func(r Round) bool { return r.Number == 6 })
		}, nil},
		"a right count": {counted, func(_ *History, a *Answer) { a.Hosts = nil }, nil},
		"a low count":   {counted, func(_ *History, a *Answer) { a.Hosts, a.Count = nil, a.Count-1 }, []Rule{Hidden}},
		"a high count":  {counted, func(_ *History, a *Answer) { a.Hosts, a.Count = nil, a.Count+1 }, []Rule{Miscounted}},
		"no order":      {ordered, func(_ *History, a *Answer) { keep(a, 10) }, []Rule{Misordered}},
		"a wasted pull": {ordered, func(_ *History, a *Answer) {
			keep(a, 1)
			a.LimitReached, a.Incomplete, a.Pulled = false, true, []string{"cpu >=75%"}
		}, []Rule{Overreach}},
	} {
		h, a := honest(c.query)
		c.plant(h, a)
		require.ElementsMatch(t, c.want, slices.Collect(maps.Keys(Check(world, h, Options{}).Violations)), name)
	}
}

func TestALogCountsOnlyIfItIsWhole(t *testing.T) {
	var data bytes.Buffer
	h, a := honest(0)
	log := NewLog(&data)
	for _, round := range h.Rounds {
		log.Round(round)
	}
	log.Answer(a)
	require.NoError(t, log.Close())
	path := filepath.Join(t.TempDir(), "log")
	var read History
	require.NoError(t, os.WriteFile(path, data.Bytes(), 0o600))
	require.NoError(t, read.Read(path))
	require.Equal(t, h, &read)
	require.Equal(t, 100*time.Millisecond, read.Answers[0].Returned.Sub(a.Due))
	require.NoError(t, os.Truncate(path, int64(data.Len()-1)))
	require.ErrorContains(t, new(History).Read(path), "not a whole search log")
}
