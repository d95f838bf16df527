package host

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/disk/archive"
	"example.com/kestrel/internal/wire"
)

func firstChange() *wire.HistoryRequest {
	return &wire.HistoryRequest{Cell: uint64(group.Cell(1, 1)), Query: &wire.WatchQuery{Prefix: "h/"}, MaxBytes: 1 << 10}
}

func TestAStoppingNodeDoesNotSayThatItLacksAChange(t *testing.T) {
	h := newEmptyHost(t)
	require.Equal(t, wire.Code_COMPACTED, h.history.answer(firstChange()).GetCode())
	h.Close()
	require.Nil(t, h.history.answer(firstChange()), "its logs may have the change")
}

func TestAChangeIsFoundThoughItsReplicaLeavesDuringTheSearch(t *testing.T) {
	h := newEmptyHost(t)
	defer h.Close()
	h.history.archive = archive.New(t.TempDir(), 1<<20, h.Logger)
	answered := make(chan *wire.Answer, 1)
	// The lock stops the search between the disk and the replicas. If it is slow to get there, the test only shows less.
	h.mu.Lock()
	go func() { answered <- h.history.answer(firstChange()) }()
	time.Sleep(100 * time.Millisecond)
	put := []byte{byte(wire.Event_PUT), 1, 1, 3, 'h', '/', 'k', 0, 0}
	h.history.archive.Save(group.Cell(1, 1), slices.Values([]replica.ChangeBlock{{Topic: "h", Last: 1, Data: put}}))
	h.mu.Unlock()
	require.Len(t, (<-answered).GetEvents(), 1)
}
