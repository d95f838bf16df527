package load

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

// The checker would take a second entry for a fence that was granted twice.
func TestAcquiringAnInheritedRecordRecordsOneGrant(t *testing.T) {
	config := Config{Workload: Workload{Records: 2, Writes: 1, ValueBytes: 32, TTL: 10 * time.Second}, Sites: []int32{0, 1}}
	for _, site := range launchtest.Start(t, launch.Spec{Sites: []int{2}}).Sites {
		config.Fleet = append(config.Fleet, Site{Name: site.Name, Region: site.Region, Addr: site.Addr, Weight: 1})
	}
	var out bytes.Buffer
	l, err := New(config, &out)
	require.NoError(t, err)
	defer l.Close()
	require.NoError(t, l.SetUp(t.Context()))

	record := l.keys.created(0, 0)
	given, err := l.controllers[0].acquire(t.Context(), record, 0, 0)
	require.NoError(t, err)
	require.NoError(t, given.Handoff(t.Context(), l.keys.owner(1)))
	<-l.news
	inherited, err := l.controllers[1].acquire(t.Context(), record, 0, 0)
	require.NoError(t, err)
	require.NoError(t, l.obey(t.Context(), Order{Step: Finish}))

	grants := 0
	require.NoError(t, history.Scan(&out, func(op history.Op) {
		if op.Kind == history.Grant && op.Outcome == history.OK && op.Record == record && op.Fence == uint64(inherited.Fence()) {
			grants++
		}
	}))
	require.Equal(t, 1, grants)
}

// This is a known issue: the checker then says that the other controller owns the record without knowing it.
func TestAControllerThatOpensAtANeighbourIsStillTakenForThatOnes(t *testing.T) {
	config := Config{Workload: Workload{Records: 2, Writes: 1, ValueBytes: 32, TTL: 10 * time.Second}, Sites: []int32{0}}
	sites := launchtest.Start(t, launch.Spec{Sites: []int{2}}).Sites
	for _, site := range sites {
		config.Fleet = append(config.Fleet, Site{Name: site.Name, Region: site.Region, Addr: sites[1].Addr, Weight: 1})
	}
	l, err := New(config, io.Discard)
	require.NoError(t, err)
	defer l.Close()
	require.NoError(t, l.SetUp(t.Context()))
	owner := l.controllers[0]
	found, err := owner.client.Get(t.Context(), l.keys.key(owner.own[0]))
	require.NoError(t, err)
	require.EqualValues(t, 1, l.sighting(history.Op{}, found).Controller)
}
