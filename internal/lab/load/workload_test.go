package load

import (
	"math"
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
