package searchsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
