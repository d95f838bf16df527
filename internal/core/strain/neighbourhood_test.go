package strain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	fullMachine = Reading{Full: true}
	underQuota  = Reading{Starved: true}
)

func TestAShortageIsSharedOnlyIfNoNeighbourIsBetterOff(t *testing.T) {
	for name, test := range map[string]struct {
		own        Reading
		late       bool
		neighbours map[string]bool
		shared     bool
	}{
		"time to spare":                 {Reading{}, false, map[string]bool{"a": true}, false},
		"every machine is full":         {fullMachine, false, map[string]bool{"a": true, "b": true}, true},
		"only this machine is full":     {fullMachine, false, map[string]bool{"a": true, "b": false}, false},
		"full, and nobody answers":      {fullMachine, false, nil, true},
		"every node has a quota":        {underQuota, false, map[string]bool{"a": true, "b": true}, true},
		"starved alone":                 {underQuota, false, map[string]bool{"a": false}, false},
		"too starved to hear an answer": {underQuota, false, nil, false},
		"the sponsors are late for all": {Reading{}, true, map[string]bool{"a": true}, true},
		"only this link is slow":        {Reading{}, true, map[string]bool{"a": false}, false},
	} {
		var n Neighbourhood
		n.Note(time.Second, test.own, test.late)
		for site, short := range test.neighbours {
			n.Hear(time.Second, site, short)
		}
		require.Equal(t, test.shared, n.Shared(time.Second), name)
	}
}

func TestANodeAsksOnceASecondAndOnlyWhileItIsShort(t *testing.T) {
	var n Neighbourhood
	now := time.Duration(0)
	asksInTenSeconds := func(own Reading) (asks int) {
		for range 1000 {
			now += 10 * time.Millisecond
			if n.Note(now, own, false); n.Asks(now) {
				asks++
			}
		}
		return asks
	}
	require.Zero(t, asksInTenSeconds(Reading{}))
	require.Equal(t, 10, asksInTenSeconds(underQuota))
	require.Equal(t, 3, asksInTenSeconds(Reading{}), "a lull is no recovery")
	require.Zero(t, asksInTenSeconds(Reading{}))
}

func TestOldAnswersCountForNothing(t *testing.T) {
	var n Neighbourhood
	n.Hear(0, "a", true)
	n.Note(shortageLasts, underQuota, false)
	require.False(t, n.Shared(shortageLasts))

	n = Neighbourhood{}
	n.Hear(0, "a", false)
	n.Note(spareLasts, fullMachine, false)
	require.True(t, n.Shared(spareLasts), "the neighbour has fallen silent since it had time to spare")
}
