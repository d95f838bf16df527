package tally

import (
	"encoding/json"
	"testing"
	"time"
)

func TestQuantilesRoundUpAndNeverIsInfinite(t *testing.T) {
	var all, late Durations
	for i := 1; i <= 99; i++ {
		all.Add(time.Duration(i)*time.Millisecond + time.Microsecond)
	}
	late.Add(Never)
	all.Merge(late)
	got, err := json.Marshal(all.Spread())
	if want := `{"p50":50.1,"p99":99.1,"max":"inf","count":100}`; err != nil || string(got) != want {
		t.Errorf("got %s, %v; want %s", got, err, want)
	}
}
