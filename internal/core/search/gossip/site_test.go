package gossip

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
)

type unbounded struct{}

func (unbounded) Take(string, int64) bool { return true }
func (unbounded) Give(string, int64)      {}

var plenty = Memory{Jobs: unbounded{}, BatchBytes: 1 << 30}

// lone is the only node of a fleet, and so sends nothing.
type lone struct{ *Node }

func newLone() lone {
	n := lone{NewNode(topologytest.Reference(1, 1), "r0-s0", plenty, rand.New(rand.NewPCG(1, 1)), nil, 0)}
	n.FirstRun()
	n.run(5 * time.Second)
	return n
}

func (n lone) run(duration time.Duration) {
	end := n.now.Add(duration)
	for n.Due() < end {
		n.Tick(n.Due())
	}
	n.Tick(end)
}

func (n lone) flagged(t *testing.T) bool {
	q, err := query.Compile(&kestrelv1.SearchRequest{})
	require.NoError(t, err)
	var verdict *handover.Verdict
	n.Search("", q, n.now, func(result Result) {
		verdict = new(handover.NewCut(q.Request).Judge(result.Covers, result.Truncated, n.now))
	})
	for _, cover := range verdict.Missing {
		require.Equal(t, handover.Silent{Host: "h", Hosts: 1}, cover.Silent)
	}
	return len(verdict.Missing) > 0
}

func TestASiteIsFlaggedWhileAnExpectedHostIsSilent(t *testing.T) {
	for name, c := range map[string]struct {
		epoch         func(lone) clock.Epoch
		last, flagged bool
	}{
		"after a report":          {epoch: lone.Epoch, flagged: true},
		"after an announcement":   {epoch: func(lone) clock.Epoch { return 0 }, flagged: true},
		"after a refused report":  {epoch: func(n lone) clock.Epoch { return n.Epoch() + 2 }, flagged: true},
		"not after a last report": {epoch: lone.Epoch, last: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newLone()
			_ = n.Report([]Report{{Row: table.Row{ID: "h"}, Last: c.last}}, c.epoch(n), n.now, n.now)
			n.run(handover.Window)
			for range 10 {
				require.Equal(t, c.flagged, n.flagged(t))
				n.run(time.Second)
			}
			n.run(2 * time.Second)
			require.False(t, n.flagged(t))
			require.Zero(t, n.Hosts())
		})
	}
}
