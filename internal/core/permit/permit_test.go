package permit

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

func TestTimings(t *testing.T) {
	const (
		ttl             = limits.DefaultTTL
		blip, roundTrip = time.Second, 110 * time.Millisecond
		election, deal  = 2 * time.Second, time.Second
		bound           = 15 * time.Second
	)
	for each := limits.MinimumTTL; each <= limits.MaximumTTL; each += 100 * time.Millisecond {
		require.Less(t, intervalFor(each)+withDrift(lengthFor(each))+deal, bound, "a failover is in time if one more touch arrives after the fault")
		require.LessOrEqual(t, withDrift(lengthFor(each)), Longest)
		require.GreaterOrEqual(t, lengthFor(each)-intervalFor(each), each, "an outage within the TTL ends no permit")
		require.GreaterOrEqual(t, intervalFor(each), touchGap)
		require.LessOrEqual(t, holdFor(each), limits.MostEmbargo)
	}
	require.Less(t, Longest+election+deal, bound, "and after a power cut")
	require.Greater(t, permitTime-touchEvery-ttl, 2*election, "an election causes no doubt")
	require.Greater(t, permitTime-touchEvery-trialTime, election, "nor leaves the new leader without heirs")
	require.LessOrEqual(t, touchEvery+settleTime, permitTime, "in a cell that serves, only the permit is waited for")
	require.Greater(t, settleTime, touchEvery, "a node that has paused its touches is in time")
	require.Less(t, 2*period+blip+roundTrip, ttl*31/32, "a blip causes no doubt")
	require.Less(t, 2*period+blip, ttl-mostHold, "nor a withdrawal, even if a renewal is lost too")
	require.Less(t, 2*period+unsupportedAfter(ttl)+roundTrip, ttl-mostHold, "a trial is ahead of the withdrawals")
	require.Less(t, 2*period+unsupportedAfter(ttl)+4*roundTrip, ttl*31/32, "and is answered before any doubt")
	require.Greater(t, unsupportedAfter(ttl), 3*period, "two lost renewals cause none")
	require.Greater(t, trialTime-ttl, election, "a trial lasts until the next touch is answered")
	require.Less(t, max(trialTime+ttl, unsupportedAfter(ttl)+period+withDrift(trialTime))+2*roundTrip, 7*time.Second, "a deaf region fails over in 7 s")
	require.Less(t, mostPatience, permitTime)
	require.Less(t, (repeats-1)*noticeGap, mostHold, "all repeats of a withdrawal are in time")
	require.Greater(t, warnAhead, period+noticeGap, "a dark region's standbys are missed before its owners are ended")
	require.Greater(t, blockedFor-ttl, 7*period+2*roundTrip, "a guest is kept until its session has moved")
	require.Less(t, replaceAfter, trialTime)
	require.Less(t, gather, noticeGap)
}

// The stage checks at every step that nobody believes once an heir may act.
func TestNoFaultsMakeTwoBelievers(t *testing.T) {
	ended := 0
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(words ...string) string { return words[random.IntN(len(words))] }
		place := func() string { return pick("node", "node", "cell", "a", "b", "c", "a,b,c,a2,b2,c2", "b,c") }
		span := func() string { return fmt.Sprint(10*random.IntN(300), "ms") }
		s := newStage(t)
		s.play([]string{"start", pick("500ms", "1.7s", "1.7s", "5s", "10s")})
		for range 30 {
			commands := [][]string{
				{"cut", place(), place()}, {"delay", place(), place(), span()}, {"heal"}, {"pause", pick("a", "b", "c"), span()},
				{"restart", pick("a", "b", "c", "cell")}, {"controller", pick("renews", "renews", "hangs", "blocked")},
				{"cell", pick("serves", "serves", "leaderless", "isolated")}, {"overflow", pick("a", "b")}, {"narrow"}, {"lossy"},
			}
			s.play(commands[random.IntN(len(commands))])
			s.play([]string{"run", span()})
		}
		if s.ended {
			ended++
		}
		// Whatever came before, an owner that is cut off from a cell that serves must go.
		s.play([]string{"cut", "node", "cell"})
		s.play([]string{"cell", "serves"})
		s.play([]string{"run", "14.5s"})
		require.True(t, s.ended, "seed %d\n%s", seed, &s.story)
	}
	require.Greater(t, ended, 100)
}

func TestAHomeBringsWhatIsLeftOfItsPermits(t *testing.T) {
	const second = time.Second
	from, to := NewRegister(0), NewRegister(0)
	session := lease.Session{ID: 1, TTL: limits.DefaultTTL, Attachment: 5}
	from.Touch(session, &wire.Touch{}, &wire.Touch_Session{LastsMs: 10_000}, 0)
	from.SetTime(6*second, true, true)
	arrived := lease.Session{ID: 1, TTL: limits.DefaultTTL, Attachment: 9, AdoptedAt: 9}
	to.SetTime(7*second, true, true)
	to.Arrived(arrived, "h", 9, true)
	endsAt := func(now time.Duration) time.Duration {
		to.SetTime(now, true, true)
		ends, _ := to.update(arrived).beliefEnds(nil)
		return ends
	}
	require.Equal(t, 7*second+Longest, endsAt(7*second), "until it is told, the new cell assumes the most")
	to.Brought(1, lease.Arrival{Home: "h", Index: 9, Permits: from.Pack(session, true)})
	require.Equal(t, second+withDrift(permitTime), endsAt(7*second), "it took the home a second to come")
	require.Equal(t, second+withDrift(permitTime), endsAt(8*second))
	to.SetTime(9*second, true, true)
	to.Arrived(arrived, "other", 9, false)
	require.Equal(t, 9*second+Longest, endsAt(9*second), "one home's word is not another's")
}

func TestAHomeBringsItsSupports(t *testing.T) {
	from, to := NewRegister(0), NewRegister(0)
	session := lease.Session{ID: 1, TTL: limits.DefaultTTL, Attachment: 5}
	from.Touch(session, &wire.Touch{Holder: 1, Number: 1}, &wire.Touch_Session{LastsMs: 3_000}, 0)
	from.Touch(session, &wire.Touch{Holder: 2, Number: 2}, &wire.Touch_Session{LastsMs: 10_000, Supports: []uint64{1, 2, 3}}, 0)
	to.Arrived(lease.Session{ID: 1, TTL: limits.DefaultTTL, Attachment: 9}, "h", 9, true)
	to.Brought(1, lease.Arrival{Home: "h", Index: 9, Permits: from.Pack(session, true)})
	arrived := to.entries[1]
	ends, _ := arrived.beliefEnds(nil)
	require.Equal(t, withDrift(permitTime), ends)
	to.Hear(&wire.Withdrawal{Sessions: []uint64{1, 1}, Supports: []uint64{1, 3}, LeftUs: []uint32{0, 0}})
	ends, withdrawn := arrived.beliefEnds(nil)
	require.True(t, withdrawn)
	require.Equal(t, withDrift(3*time.Second), ends, "another node's permit needs no supports")
}

type roster []string

func (r roster) Voters(group.ID) ([]string, uint64) { return r, 1 }
func (r roster) Learn(group.ID, []string, uint64)   {}

func TestSponsorsAreInTheCellsRegionsAndSharedByNeighbours(t *testing.T) {
	fleet := topologytest.Reference(4, 50)
	layout := &Layout{Topology: func() *topology.Topology { return fleet }}
	for want, voters := range map[Posts]roster{
		{{"r1", 0}, {"r2", 0}, {"r3", 0}}: {"r3-s0", "r3-s1", "r1-s0", "r1-s1", "r2-s0"},
		{{"r0", 0}, {"r1", 0}, {"r1", 1}}: {"r0-s0", "r1-s0", "r1-s1"},
		{{"r0", 0}, {"r0", 1}, {"r0", 2}}: {"r0-s0"},
	} {
		layout.Roster = voters
		posts, _ := layout.Posts(theCell)
		require.Equal(t, want, posts)
		seen := map[string]bool{}
		for _, post := range posts {
			require.Equal(t, layout.Candidates("r0-s0", post), layout.Candidates("r0-s19", post))
			for _, site := range layout.Candidates("r0-s0", post) {
				require.Equal(t, post.Region, fleet.RegionOf(site))
				seen[site] = true
			}
		}
		require.Len(t, seen, sponsorCount*candidateCount)
	}
}

// ruler measures what is sent.
type ruler struct {
	largest int
	last    *wire.SponsorMessage
}

func (r *ruler) ToVoter(_ string, envelope *wire.Envelope) {
	r.largest = max(r.largest, envelope.SizeVT())
}

func (r *ruler) ToNode(_ string, message *wire.RenewalMessage) {
	r.largest = max(r.largest, message.SizeVT())
	if r.last == nil {
		r.last = message.Sponsor
	}
}

func (*ruler) Touch(group.ID, *wire.Touch, time.Duration, bool) {}
func (*ruler) Confirm(uint64, []*wire.Confirmation)             {}

func TestEveryMessageFitsADatagram(t *testing.T) {
	var r ruler
	holder := NewHolder(&r, &stage{}, rand.New(rand.NewPCG(1, 2)))
	for id := range uint64(100) {
		holder.Open(0, id, limits.MaximumTTL, "node")
		holder.session(id).patience, holder.session(id).patientUntil = mostPatience, Never
		for region := range 2 * mostBlocks {
			holder.Follow(id, group.Cell(region+300, blockCells-1), true)
		}
		holder.Renew(0, id, math.MaxUint64, Blockage{})
	}
	holder.Advance(0)
	sponsor := NewSponsor(&r, roster{"voter"}, initial, rand.New(rand.NewPCG(1, 1)))
	sponsor.Receive(0, "node", r.last)
	for now := sponsor.DueAt(); now != Never; {
		now = sponsor.Advance(now, Input{})
	}
	require.EqualValues(t, sessionsPerDatagram, sponsor.Withdrawals)
	require.Empty(t, sponsor.supports, "a silent session is forgotten in the end")
	require.LessOrEqual(t, r.largest, transport.MaxDatagram)
}

func FuzzDatagrams(f *testing.F) {
	f.Add(wire.Encode(&wire.SponsorMessage{Sessions: []uint64{theSession}, Sequences: []uint64{3}, Supports: []uint64{9}}))
	f.Add(wire.Encode(&wire.SponsorMessage{
		Sessions: []uint64{1}, Sequences: []uint64{3}, TtlsMs: []uint32{1}, Blocked: []bool{true}, PatienceMs: []uint32{1 << 31}, Blocks: []uint64{1 << 63}, BlockCells: []uint64{5}, Closed: []uint64{1},
	}))
	f.Add(wire.Encode(&wire.Withdrawal{Sessions: []uint64{theSession}, Supports: []uint64{1}, LeftUs: []uint32{1}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		s := newStage(t)
		s.start(limits.DefaultTTL)
		s.run(time.Second)
		if message := (&wire.SponsorMessage{}); message.UnmarshalVT(payload) == nil && !slices.Contains(message.Sessions, theSession) {
			s.holder.Receive(s.now, "a", message)
			s.sponsors["a"].Receive(s.now, "node", message)
		}
		if withdrawal := (&wire.Withdrawal{}); withdrawal.UnmarshalVT(payload) == nil {
			s.register.Hear(withdrawal)
		}
		s.run(3 * time.Second)
		require.True(t, s.believes)
	})
}

// Its permit as a guest outlasts the trial that it could ask for, and yet only a touch can earn it more.
func TestAGuestThatMovesInStaysConfirmed(t *testing.T) {
	for _, ttl := range []time.Duration{limits.DefaultTTL, 5 * time.Second, 7 * time.Second, limits.MaximumTTL} {
		for visit := 12 * time.Second; visit < 15*time.Second; visit += period {
			s := newStage(t)
			s.start(ttl)
			s.controller = "visits"
			s.run(visit)
			s.controller = "renews"
			s.run(20 * time.Second)
			require.NotContains(t, s.story.String(), "doubt", "%v after %v", ttl, visit)
		}
	}
}

func TestANewSessionOnALossyWayHasTimeToWork(t *testing.T) {
	s := newStage(t)
	s.start(limits.DefaultTTL)
	for _, command := range []string{"cut b,c,b2,c2 node", "cell leaderless", "run 4.5s", "cell serves", "run 1s"} {
		s.play(strings.Fields(command))
	}
	require.True(t, s.believes, &s.story)
}

func TestACellDelaysTouchesOnlyWhileItSeesThemLate(t *testing.T) {
	s := newStage(t)
	after := func(commands ...string) bool {
		for _, command := range commands {
			s.play(strings.Fields(command))
		}
		return s.register.DelaysTouches()
	}
	require.False(t, after("start 1.7s", "run 3.5s"))
	require.True(t, after("cut node cell", "run 6s"), "all are missing")
	require.True(t, after("heal", "run 10s"), "one has come late")
	require.False(t, after("run 15s"))
}
