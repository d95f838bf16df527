package searchsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
)

// A machine that is short of CPU must not be given more work for it: no more messages, and few more
// handshakes.
func TestLatenessDoesNotFeedItself(t *testing.T) {
	for _, lag := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second} {
		t.Run(lag.String(), func(t *testing.T) {
			t.Parallel()
			s := warm(3, 60, 900, 300)
			calmBytes, calmMessages := s.traffic(6 * time.Second)
			calmLinks := len(s.Links)
			s.Lag = lag
			s.Run(4 * time.Second)
			bytes, messages := s.traffic(6 * time.Second)
			t.Log("bytes", calmBytes, bytes, "messages", calmMessages, messages, "links", calmLinks, len(s.Links))
			// Answers grow by the names of the sites that they miss.
			require.Less(t, bytes, calmBytes*2)
			require.Less(t, messages, calmMessages*12/10)
			require.Less(t, len(s.Links), calmLinks*15/10)

			s.Lag = 0
			s.Run(8 * time.Second)
			healed := s.Now()
			s.Run(time.Second)
			summary := s.Check(healed, s.Now())
			require.Empty(t, summary.Examples)
			require.Zero(t, summary.Calm.Incomplete)
		})
	}
}

// Connections are slow to make when a whole fleet starts. Taking that for silence would make more.
func TestSlowDialsDoNotCauseMoreDials(t *testing.T) {
	run := func(dial time.Duration) (idle, busy int) {
		s := New(Config{Seed: 1, Fleet: topologytest.Reference(2, 60), Hosts: 120})
		s.Dial = dial
		s.Run(12 * time.Second)
		idle, s.Queries = len(s.Links), 150
		s.askNext()
		s.Run(12 * time.Second)
		require.Empty(t, s.Check(0, 0).Examples)
		return idle, len(s.Links)
	}
	quickIdle, quickBusy := run(0)
	for _, dial := range []time.Duration{500 * time.Millisecond, 2500 * time.Millisecond} {
		idle, busy := run(dial)
		t.Log(dial, "idle", quickIdle, idle, "busy", quickBusy, busy)
		assert.Less(t, idle, quickIdle*12/10, dial)
		assert.Less(t, busy, quickBusy*12/10, dial)
	}
}

func TestARegionThatGoesDarkIsNotDialledAtEveryStandIn(t *testing.T) {
	const sites = 64
	s := warm(3, sites, 6*sites, 100)
	s.Run(10 * time.Second)
	split(1, s.Sites[2*sites:])
	s.Run(10 * time.Second)
	toDark := 0
	for pair, at := range s.Links {
		if at > s.now-10*time.Second && s.Site(pair[0]).Side != s.Site(pair[1]).Side {
			toDark++
		}
	}
	require.Less(t, toDark, 6*2*sites)
}
