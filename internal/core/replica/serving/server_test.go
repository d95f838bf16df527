package serving

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// rig is a replica, and a machine whose state is the index applied. Its news is one byte for each entry.
type rig struct {
	server  *Server
	applied uint64
	leaving bool
	backlog int
	replies []string
	pushed  []byte
}

func newRig() *rig {
	r := &rig{applied: 1}
	r.server = New(r, r)
	return r
}

func (r *rig) Applied() uint64    { return r.applied }
func (*rig) Term() uint64         { return 1 }
func (*rig) HasLeader() bool      { return true }
func (r *rig) Leaving() bool      { return r.leaving }
func (r *rig) Backlog(string) int { return r.backlog }
func (*rig) Settle(Caller)        {}

func (r *rig) Push(_ Caller, page, _ []byte) { r.pushed = append(r.pushed, page...) }

func (r *rig) Reply(c Caller, outcome wire.Reply_Outcome, body []byte) {
	r.replies = append(r.replies, fmt.Sprintf("%d %v %d", c.ID, outcome, body))
}

func (r *rig) Query(after []byte) ([]byte, bool) {
	return []byte{byte(r.applied)}, r.applied > uint64(after[0])
}

func (*rig) Topic([]byte) string { return "all" }
func (*rig) Changed() []string   { return []string{"all"} }

func (r *rig) Follow(after []byte) (answer, next []byte, news bool) {
	return []byte{after[0] + 1}, []byte{after[0] + 1}, r.applied > uint64(after[0])
}

func (r *rig) apply(index uint64) {
	r.applied = index
	r.server.Answer(false)
	r.server.EndCycle()
}

func (r *rig) read(id uint64) (number uint64) {
	r.server.Query(Caller{ID: id}, &wire.Request{Query: []byte{0}})
	return r.server.AskIndex()
}

func TestAReadWaitsForAnIndexThatWasAskedForAfterIt(t *testing.T) {
	r := newRig()
	first, second := r.read(1), r.read(2)
	r.server.Confirm(first, 5)
	r.apply(4)
	require.Empty(t, r.replies)
	r.apply(6)
	require.Equal(t, []string{"1 OK [6]"}, r.replies)
	r.server.Confirm(second, 6)
	r.apply(6)
	require.Equal(t, []string{"1 OK [6]", "2 OK [6]"}, r.replies)
}

func TestAReadThatNobodyConfirmsIsRepeatedAndThenRefused(t *testing.T) {
	r := newRig()
	r.read(1)
	require.False(t, r.server.NeedsIndex())
	r.server.SetTime(readRetry)
	r.server.Tick(0)
	require.True(t, r.server.NeedsIndex())
	require.Empty(t, r.replies)
	r.server.SetTime(readTimeout)
	r.server.Tick(0)
	require.Equal(t, []string{"1 UNAVAILABLE []"}, r.replies)
}

func TestAStaleQueryWaitsForNewsUnlessTheReplicaLeaves(t *testing.T) {
	r := newRig()
	r.server.Query(Caller{ID: 1}, &wire.Request{Query: []byte{1}, Stale: true, WaitMs: 1000})
	r.server.Query(Caller{ID: 2}, &wire.Request{Query: []byte{9}, Stale: true, WaitMs: 1000})
	require.Empty(t, r.replies)
	r.apply(2)
	r.leaving = true
	r.server.Tick(0)
	require.Equal(t, []string{"1 OK [2]", "2 UNAVAILABLE []"}, r.replies)
}

func TestPushesKeepToTheirCreditAndWaitForTheLink(t *testing.T) {
	r := newRig()
	r.server.Subscribe(Caller{ID: 1}, &wire.Request{Query: []byte{1}, Credit: 2})
	r.apply(6)
	require.Equal(t, []byte{2, 3}, r.pushed)

	r.backlog = math.MaxInt32
	r.server.Subscribe(Caller{ID: 1}, &wire.Request{Query: []byte{1}, Credit: 100})
	r.apply(6)
	require.Equal(t, []byte{2, 3}, r.pushed)
	r.backlog = 0
	r.server.SetTime(backedUpPeriod)
	r.apply(6)
	require.Equal(t, []byte{2, 3, 4, 5, 6}, r.pushed)
}

func TestAPanicInAReadCostsOnlyThatRequest(t *testing.T) {
	r, panics := newRig(), 0
	r.server.Panicked = func(any) { panics++ }
	// The rig reads a query's first byte.
	fatal := []byte{}
	r.server.Query(Caller{ID: 1}, &wire.Request{Query: fatal, Stale: true, WaitMs: 100})
	r.server.Subscribe(Caller{ID: 2}, &wire.Request{Query: fatal, Credit: 10})
	r.server.Query(Caller{ID: 3}, &wire.Request{Query: fatal})
	r.server.Confirm(r.read(4), 2)
	r.apply(2)
	r.apply(3)
	require.Equal(t, []string{"1 UNAVAILABLE []", "2 UNAVAILABLE []", "3 UNAVAILABLE []", "4 OK [2]"}, r.replies)
	require.Equal(t, 3, panics)
}
