package replica

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/wire"
)

var trioSites = []string{"a", "b", "c"}

// trio is a group of three whose messages take one turn. A site that it lacks is away.
type trio map[string]*trioMember

type trioMember struct {
	*loner
	sent map[string][]*wire.Envelope
}

func (m *trioMember) Send(to string, _ Path, envelope *wire.Envelope) {
	m.sent[to] = append(m.sent[to], proto.CloneOf(envelope))
}

// newTrio returns the same group each time, led by a.
func newTrio(t *testing.T) trio {
	g := trio{}
	for i, site := range trioSites {
		m := &trioMember{&loner{outcomes: map[wire.Reply_Outcome]int{}}, map[string][]*wire.Envelope{}}
		var err error
		m.core, err = New(Config{
			Site: site, Network: m, Disk: m, Geography: m, Random: rand.New(rand.NewPCG(1, uint64(i))), Logger: slog.New(slog.DiscardHandler),
		}, bulky{}, 0)
		require.NoError(t, err)
		m.core.Found(trioSites, nil, func() {})
		g[site] = m
	}
	g.run(5 * time.Second)
	require.True(t, g["a"].core.Leading())
	g.commit("shared", 1)
	return g
}

func (g trio) run(length time.Duration) {
	const turn = 10 * time.Millisecond
	for range length / turn {
		for _, from := range trioSites {
			m := g[from]
			if m == nil {
				continue
			}
			m.run(1, turn)
			for _, to := range trioSites {
				for _, envelope := range m.sent[to] {
					if g[to] != nil {
						g[to].core.Receive(from, envelope)
					}
				}
			}
			clear(m.sent)
		}
	}
}

func (g trio) commit(command string, times int) {
	for range times {
		g["a"].core.Propose([]byte(command), 0, func(bool) {})
	}
	g.run(time.Second)
}

// The two histories have the same term, so Raft cannot tell them apart.
func TestAReplicaWithAnotherHistoryStopsAndAnswersNothing(t *testing.T) {
	const lost = 5
	for _, since := range []int{0, 2, lost, lost + 3, 2 * recentDigests} {
		former, g := newTrio(t), newTrio(t)
		former.commit("lost", lost)
		delete(g, "c")
		g.commit("since", since)
		c := former["c"]
		// It has seen the very runs of a and b apply the lost entries, which would end their votes.
		c.core.identity.HighWaters = nil
		g["c"] = c
		for range 300 {
			c.core.Receive("caller", &wire.Envelope{Request: &wire.Request{Query: []byte("?")}})
			g.run(10 * time.Millisecond)
		}
		require.True(t, c.core.Forked(), "%d entries since", since)
		require.Zero(t, c.outcomes[wire.Reply_OK], "%d entries since", since)
		require.True(t, g["a"].core.Leading() && !g["b"].core.Forked())
	}
}

func TestNobodyGivesWayToALeaderThatItsVotersDoNotFollow(t *testing.T) {
	g := newTrio(t)
	b := g["b"].core
	for _, term := range []uint64{b.Term(), b.Term() + 1} {
		stray := g["c"].core.heartbeatFor(g["c"].core.peer("b"))
		stray.Term, stray.Leading, stray.Led, stray.AppliedDigest = term, true, true, 1
		b.onHeartbeat("c", g["c"].core.evidence.Own(), stray)
		require.True(t, b.differsFrom(b.peer("c")))
		require.False(t, b.Forked())
	}
}

func TestAVouchCountsOnlyInANewEraAndNeedsForceAgainstASuspicion(t *testing.T) {
	g := newTrio(t)
	delete(g, "c")
	b := g["b"].core
	b.evidence.StartIn(0, false, true)
	b.beginRun()
	b.startRaft(b.Term())
	for _, forced := range []bool{false, true} {
		g.run(5 * time.Second)
		b.Receive("operator", &wire.Envelope{Request: &wire.Request{Vouch: true, ForceVouch: forced}})
		require.Equal(t, wire.Trust_UNPROVEN, b.pledgedTrust())
		g.run(5 * time.Second)
		require.Equal(t, forced, b.Seated())
	}
	require.EqualValues(t, 1, EraOf(b.appliedTerm))
	require.Zero(t, b.Status().Suspicion)
}

func TestAForkShowsAfterItsEntriesHaveLeftTheLog(t *testing.T) {
	l := newLoner(t)
	l.checkpoint = &wire.Checkpoint{Index: 9000, Term: nextEra(5), EraBegan: 90, Membership: l.checkpoint.Membership}
	require.NoError(t, l.core.load())
	require.True(t, l.core.contradicts(landmark{index: 90, term: 5}))
	require.False(t, l.core.contradicts(landmark{index: 89, term: 5}))
}

// An image of a leader that was cut off may end in more entries than have been committed since.
func TestALongLogOfAnOldTermIsBehindItsHighWaterMark(t *testing.T) {
	b := newTrio(t)["b"].core
	a := b.peer("a")
	require.False(t, b.behindHighWater(a))
	a.Heartbeat.HighWater.Term++
	require.True(t, b.behindHighWater(a))
}
