package replica

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/serving"
	"example.com/kestrel/internal/wire"
)

// loner is the whole world of a group of one. Its state machine answers every query with a mebibyte,
// and its disk finishes a checkpoint only while slow is unset.
type loner struct {
	core       *Replica
	now        time.Duration
	checkpoint *wire.Checkpoint
	slow       bool
	logged     []func()
	saved      []func()
	outcomes   map[wire.Reply_Outcome]int
}

var mebibyte = make([]byte, 1<<20)

func (*loner) Send(string, Path, *wire.Envelope)           {}
func (l *loner) Reply(_ string, _ Path, reply *wire.Reply) { l.outcomes[reply.Outcome]++ }
func (*loner) Backlog(string, Path) int                    { return 0 }
func (*loner) Warm(string, int)                            {}
func (*loner) RegionOf(string) string                      { return "" }
func (*loner) RoundTrip(_, _ string) time.Duration         { return 0 }
func (*loner) Open() Saved                                 { return Saved{} }
func (l *loner) Append(_ LogWrite, done func())            { l.logged = append(l.logged, done) }
func (*loner) Get(uint64, string) ([]byte, bool)           { return nil, false }
func (l *loner) View(uint64) View                          { return l }
func (l *loner) Checkpoint() *wire.Checkpoint              { return l.checkpoint }
func (*loner) Scan(string, func(string, []byte) bool)      {}
func (*loner) ReadLog(_, _ uint64) []*raftpb.Entry         { return nil }
func (*loner) Close()                                      {}

func (l *loner) Save(write StateWrite, done func()) {
	l.checkpoint, l.saved = write.Checkpoint, append(l.saved, done)
}

type bulky struct{}

func (bulky) Load(Table, Scanner) error         { return nil }
func (bulky) Apply(uint64, []byte, bool) []byte { return nil }
func (bulky) Query([]byte) ([]byte, bool)       { return mebibyte, true }
func (bulky) Save()                             {}

func newLoner(t *testing.T) *loner {
	l := &loner{outcomes: map[wire.Reply_Outcome]int{}}
	var err error
	l.core, err = New(Config{
		Site: "a", Network: l, Disk: l, Geography: l, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	}, bulky{}, 0)
	require.NoError(t, err)
	l.core.Found([]string{"a"}, nil, func() {})
	l.run(100, 100*time.Millisecond)
	require.True(t, l.core.Leading())
	return l
}

func (l *loner) run(turns int, each time.Duration) {
	for range turns {
		l.now += each
		l.core.SetTime(l.now)
		done := l.logged
		if l.logged = nil; !l.slow {
			done, l.saved = append(done, l.saved...), nil
		}
		for _, call := range done {
			call()
		}
		l.core.Advance()
	}
}

func (l *loner) ask(request *wire.Request) { l.core.Receive("b", &wire.Envelope{Request: request}) }

func TestLargeAnswersTakeTurns(t *testing.T) {
	const perTurn = serving.BytesPerCycle >> 20
	for _, stale := range []bool{false, true} {
		l := newLoner(t)
		for range 1000 {
			l.ask(&wire.Request{Query: []byte("q"), Stale: stale})
		}
		l.run(3, time.Millisecond)
		require.Equal(t, map[wire.Reply_Outcome]int{wire.Reply_OK: 3 * perTurn}, l.outcomes)
		l.run(1, 2*serving.TurnWait)
		require.Equal(t, 1000-3*perTurn, l.outcomes[wire.Reply_BUSY])
	}
}

func TestABurstOfCommandsIsAppliedInTurns(t *testing.T) {
	l := newLoner(t)
	for range 20 {
		l.ask(&wire.Request{Command: mebibyte[:l.core.cycleBytes()/2]})
	}
	for turn := 0; l.outcomes[wire.Reply_OK] < 20; turn++ {
		before := l.outcomes[wire.Reply_OK]
		l.run(1, time.Millisecond)
		require.LessOrEqual(t, l.outcomes[wire.Reply_OK]-before, 2)
		require.Less(t, turn, 40)
	}
}
