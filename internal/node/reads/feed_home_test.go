package reads

import (
	"testing"

	"github.com/stretchr/testify/require"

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
