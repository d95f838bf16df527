package load

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/demand"
	"example.com/kestrel/internal/lab/history"
)

var twoSites = []Site{{Name: "small", Weight: 1}, {Name: "large", Weight: 3}}

func TestSchedulesAddUpToTheRateAndSpareHotKeys(t *testing.T) {
	const seconds = 10
	for _, w := range []Workload{{Records: 1, Writes: 100}, {Records: 50, Writes: 4000}, {Records: 20_000, Writes: 5000}} {
		keys, start, total := newKeyspace(w, twoSites), history.Now(), 0.0
		for record := range uint32(w.Records) {
			writes := 0.0
			for due := keys.nextDue(record, start); due <= start.Add(seconds*time.Second); due = keys.nextDue(record, due) {
				writes++
			}
			if total += writes; writes > demand.HottestKey*seconds {
				t.Fatalf("%+v: record %d is written %v times", w, record, writes)
			}
		}
		if math.Abs(total/seconds/w.Writes-1) > 0.01 {
			t.Errorf("%+v: %v writes a second", w, total/seconds)
		}
	}
}

func TestKeysFollowWeights(t *testing.T) {
	keys := newKeyspace(Workload{Records: 100}, twoSites)
	for record, home := range map[uint32]string{0: "small", 24: "small", 25: "large", 99: "large", keys.created(0, 7): "small", keys.created(1, 0): "large"} {
		key := keys.key(record)
		if back, err := recordOf(key); !strings.HasPrefix(key, home+"/") || back != record || err != nil {
			t.Errorf("record %d has the key %s, which gives %d, %v", record, key, back, err)
		}
	}
}

func TestScatteredRecordsHaveOneHolderOfTheirPoolNearby(t *testing.T) {
	var fleet []Site
	for _, name := range []string{"a1", "a2", "b1", "b2", "c1", "c2"} {
		fleet = append(fleet, Site{Name: name, Region: name[:1]})
	}
	neighbours := map[string][]string{"a": {"b"}, "b": {"c"}, "c": {"a"}}
	keys := newKeyspace(Workload{Records: 6000, Controllers: 4, Pools: 2}, fleet)
	holders, away := map[uint32]int{}, 0
	for id := range keys.count() {
		// Each is dealt to alone, as in a process of its own.
		c := new(controller)
		newScatter(keys, 0.5, neighbours).deal(map[int32]*controller{id: c})
		for _, record := range c.own {
			holders[record]++
			after, _ := slices.BinarySearch(keys.firsts, record+1)
			maker := int32(after - 1)
			from, to := keys.site(maker).Region, keys.site(id).Region
			if keys.pool(maker) != keys.pool(id) || to != from && to != neighbours[from][0] {
				t.Fatalf("%s holds a record of %s", keys.owner(id), keys.owner(maker))
			}
			if maker != id {
				away++
			}
		}
	}
	for record := range uint32(6000) {
		if holders[record] != 1 {
			t.Fatalf("record %d has %d holders", record, holders[record])
		}
	}
	// Half are scattered, over four sites of which one is their own.
	if want := 6000 * 0.5 * 0.75; math.Abs(float64(away)/want-1) > 0.1 {
		t.Errorf("%d records are away, not about %v", away, want)
	}
}
