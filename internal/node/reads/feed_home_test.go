package reads

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/lab/bubble"
	"example.com/kestrel/internal/wire"
)

func TestOnlyABackupGetsARelabellingAsAChange(t *testing.T) {
	answer := &wire.Answer{Position: 7, Events: []*wire.Event{
		{Kind: wire.Event_OWNER, Revision: 7, Record: &wire.Record{Key: "h/origin"}, Relabelling: &wire.Relabelling{Number: 1}},
		{Kind: wire.Event_OWNER, Revision: 7, Record: &wire.Record{Key: "h/pool"}, Relabelling: &wire.Relabelling{Number: 2, Visible: true}},
	}}
	home := func(forBackup bool) *fedHome {
		return &fedHome{feed: &feed{forBackup: forBackup}, at: &wire.FeedPosition{Revision: 7}, told: 7}
	}
	batches := home(false).takeEvents(answer)
	require.Len(t, batches, 1)
	require.Empty(t, batches[0].Changes)
	require.Equal(t, "h/pool", batches[0].Relabelled[0].Key)

	batches = home(true).takeEvents(answer)
	require.Len(t, batches, 2)
	require.True(t, batches[0].Changes[0].Relabelled)
}

func TestAConsumerIsToldAllLabelsOnceItBeginsToReadThem(t *testing.T) {
	at := &wire.FeedPosition{Revision: 7}
	for i, call := range []struct{ reads, toldAll bool }{{false, true}, {false, false}, {true, true}, {true, false}, {false, false}, {true, true}} {
		h := &fedHome{feed: &feed{readsRelabelled: call.reads}, at: at}
		h.beginLabels(3, true)
		require.Equal(t, call.toldAll, at.LabelsAfter != nil, "call %d", i)
		at.LabelsAfter = nil
	}
}

// retiringMaps has two regions, and from retiredAt on the second has the first's cell.
type retiringMaps struct {
	Maps
	retiredAt time.Time
}

func (m retiringMaps) Atlas() directory.Atlas {
	old := &wire.RegionEntry{Name: "old", Group: uint64(group.Region(1)), State: wire.RegionEntry_ACTIVE}
	heir := &wire.RegionEntry{Name: "heir", Group: uint64(group.Region(2)), State: wire.RegionEntry_ACTIVE}
	if !time.Now().Before(m.retiredAt) {
		old.State, old.Successor = wire.RegionEntry_RETIRED, heir.Group
	}
	return directory.Atlas{
		{Group: uint64(group.Root), Regions: []*wire.RegionEntry{old, heir}},
		{Group: old.Group, Quorums: []*wire.Quorum{{Group: uint64(nearCell)}}},
		{Group: heir.Group},
	}
}

func TestABackupIsToldWhenItsHomesCellPassesToAnotherRegion(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const retiredAfter = time.Second
		f := newFedFleet(t, 0)
		f.config.Maps = retiringMaps{retiredAt: time.Now().Add(retiredAfter)}
		all, _ := f.feed(&kestrelv1.FeedRequest{Prefix: "near/", ForBackup: true})
		var regions []string
		for _, batch := range all {
			if batch.Region != "" {
				regions = append(regions, batch.Region)
				require.LessOrEqual(t, batch.after, retiredAfter+feedPeriod)
			}
		}
		require.Equal(t, []string{"old", "heir"}, regions)
	})
}
