package relays

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/experiments/relays/roles"
	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/shared/limits"
)

const cell = group.ID(1 << 16)

var voters = []string{"v1", "v2", "v3"}

// testNode records what a node sends. Every cell has the same three voters.
type testNode struct {
	*Node
	layout   *roles.Layout
	now      time.Duration
	sequence uint64
	digests  []*wire.Digest
	messages map[string][]*wire.RenewalMessage
	largest  int
}

func newTestNode() *testNode {
	n := &testNode{messages: map[string][]*wire.RenewalMessage{}}
	n.layout = &roles.Layout{Ring: []string{"r1", "r2", "r3"}, RelayCount: 1}
	n.Node = NewNode(n, n, "self", func() *roles.Layout { return n.layout })
	return n
}

func (n *testNode) Voters(group.ID) ([]string, uint64) { return voters, 1 }
func (n *testNode) Learn(group.ID, []string, uint64)   {}

func (n *testNode) ToVoter(_ string, envelope *wire.Envelope) {
	n.digests, n.largest = append(n.digests, proto.CloneOf(envelope.Digest)), max(n.largest, envelope.SizeVT())
}

func (n *testNode) ToNode(site string, message *wire.RenewalMessage) {
	n.messages[site], n.largest = append(n.messages[site], proto.CloneOf(message)), max(n.largest, message.SizeVT())
}

// renew sends session 1's next renewals, and keeps only what the last one caused.
func (n *testNode) renew(times int) {
	for range times {
		n.now, n.sequence, n.digests = n.now+limits.RenewalPeriod, n.sequence+1, nil
		clear(n.messages)
		n.Renew(n.now, 1, n.sequence, WayWell)
		n.Advance(n.now)
	}
}

func following(holds bool) *testNode {
	n := newTestNode()
	n.Open(1, limits.DefaultTTL)
	n.Follow(1, cell, holds)
	return n
}

type answer struct {
	voter                      string
	view, attachment, sequence uint64
}

// echo is the same answer from a voter that does not vouch.
func (a answer) echo() *wire.RenewalMessage {
	message := a.message()
	message.Ack.Echoes[0] = true
	return message
}

func (a answer) message() *wire.RenewalMessage {
	return &wire.RenewalMessage{Ack: &wire.DigestAck{
		Cell: uint64(cell), View: a.view, Quorum: 2, Applied: 50, Sessions: []uint64{1}, Sequences: []uint64{a.sequence},
		Attachments: []uint64{a.attachment}, Newest: []uint64{a.sequence}, Barriers: []uint64{a.sequence}, Echoes: []bool{false},
	}}
}

func TestWhatMakesAMajority(t *testing.T) {
	for name, test := range map[string]struct {
		answers   []answer
		confirmed uint64
	}{
		"two voters":        {[]answer{{"v1", 1, 5, 9}, {"v2", 1, 5, 7}}, 7},
		"the best two":      {[]answer{{"v1", 1, 5, 9}, {"v2", 1, 5, 7}, {"v3", 1, 5, 8}}, 8},
		"one voter twice":   {[]answer{{"v1", 1, 5, 9}, {"v1", 1, 5, 9}}, 0},
		"two views":         {[]answer{{"v1", 1, 5, 9}, {"v2", 2, 5, 9}}, 0},
		"two attachments":   {[]answer{{"v1", 1, 5, 9}, {"v2", 1, 6, 9}}, 0},
		"a view that ended": {[]answer{{"v1", 1, 5, 9}, {"v1", 2, 5, 3}, {"v2", 2, 5, 9}}, 3},
	} {
		n, confirmed := following(true), uint64(0)
		for _, a := range test.answers {
			for _, confirmation := range n.Receive(0, a.voter, a.message()) {
				confirmed = confirmation.Sequence
				require.GreaterOrEqual(t, confirmation.Barrier, confirmed, "%s: a barrier was lost", name)
			}
		}
		require.Equal(t, test.confirmed, confirmed, name)
	}
}

func TestAnEchoConfirmsNothing(t *testing.T) {
	n := following(true)
	n.renew(1)
	n.Receive(n.now, "v1", answer{"v1", 1, 5, 1}.message())
	for _, confirmation := range n.Receive(n.now, "v2", answer{"v2", 1, 5, 1}.echo()) {
		require.Zero(t, confirmation.Sequence)
	}
}

// echoed has a majority answer a renewal.
func (n *testNode) echoed(sequence uint64) {
	for _, voter := range voters[:2] {
		n.Receive(n.now, voter, answer{voter, 1, 5, sequence}.echo())
	}
}

// sent is the last renewal, whichever relay it went to.
func (n *testNode) sent() *wire.Renewal {
	for _, relay := range n.layout.Ring {
		for _, message := range n.messages[relay] {
			if len(message.Renewals) > 0 {
				return message.Renewals[0]
			}
		}
	}
	return nil
}

func (n *testNode) proven() bool { return n.sent().Unproven == 0 }

func TestUnconfirmedOwnerGoesDirectAndThenIsUnproven(t *testing.T) {
	n := following(true)
	n.renew(1)
	require.False(t, n.proven(), "a site that a session has just come to knows nothing of its way to the cell")
	n.echoed(n.sequence)
	n.renew(4)
	require.Empty(t, n.digests)
	require.True(t, n.proven())

	n.renew(1)
	require.Len(t, n.digests, len(voters))
	require.Equal(t, []uint64{n.sequence}, n.digests[0].Sequences)
	require.Equal(t, []bool{false}, n.digests[0].Unproven)
	n.renew(int((unprovenAfter - directAfter) / period))
	require.True(t, n.proven())
	n.renew(1)
	require.False(t, n.proven())
	for began := n.now; len(n.digests) == 0; n.renew(1) {
		require.Less(t, n.now-began, mostDirectPause)
	}
	require.Equal(t, []bool{true}, n.digests[0].Unproven)
	n.echoed(n.sequence)
	n.renew(1)
	require.True(t, n.proven())
}

func TestAnswersThatComeTooLateProveNothing(t *testing.T) {
	for sessionTTL, lastTimely := range map[time.Duration]uint64{limits.MinimumTTL: 4, 1600 * time.Millisecond: 6, limits.DefaultTTL: 7} {
		for _, behind := range []uint64{2, lastTimely, lastTimely + 1, 10, 60} {
			n := newTestNode()
			n.Open(1, sessionTTL)
			n.Follow(1, cell, true)
			for n.renew(int(behind)); n.sequence < 100; n.renew(1) {
				n.echoed(n.sequence - behind)
			}
			require.Equal(t, behind <= lastTimely, n.proven(), "TTL %v, and answers %d periods late", sessionTTL, behind)
		}
	}
}

func TestWhatElseLeavesARenewalUnproven(t *testing.T) {
	for name, act := range map[string]func(*testNode){
		"following again": func(n *testNode) { n.Unfollow(1, cell); n.Follow(1, cell, true); n.renew(1) },
		"a long absence":  func(n *testNode) { n.now += 10 * time.Second; n.renew(1) },
		"no way to write": func(n *testNode) { n.SetWays(map[group.ID]Way{cell: WayCut}); n.renew(1) },
		"being a guest": func(n *testNode) {
			clear(n.messages)
			n.Renew(n.now, 1, n.sequence+1, WayCut)
			n.Advance(n.now + period)
		},
	} {
		n := following(true)
		n.renew(1)
		n.echoed(n.sequence)
		act(n)
		require.False(t, n.proven(), name)
	}
}

func TestASessionsWayMayHoldForOnlySomeCells(t *testing.T) {
	for _, way := range []Way{WaySlow, WayCut} {
		for _, blocked := range []group.ID{cell, cell + 1} {
			n := following(true)
			n.renew(1)
			n.echoed(n.sequence)
			clear(n.messages)
			n.Renew(n.now, 1, n.sequence+1, way, blocked)
			n.Advance(n.now + period)
			require.Equal(t, blocked != cell, n.proven())
		}
	}
}

func TestACellOfTheLastBlockIsRenewedOnce(t *testing.T) {
	n := following(true)
	n.Follow(1, group.ID(math.MaxUint64), true)
	n.renew(1)
	require.Len(t, n.messages["r1"][0].Renewals, 2)
}

func TestDirectRenewalsAreFewAndTakeTurns(t *testing.T) {
	n := following(true)
	for serial := range 3 * maxDirectCells {
		n.Follow(1, cell+group.ID(serial), true)
	}
	n.renew(int(firstAnswerTime/period) + 1)
	require.Empty(t, n.digests, "a cell's first answer may take a while")
	for range 3 {
		n.renew(1)
		require.Len(t, n.digests, maxDirectCells*len(voters))
	}
	for _, f := range n.Renewer.sessions[1].cells {
		require.NotZero(t, f.directAt)
	}
}

func TestStandbyNeverGoesDirect(t *testing.T) {
	n := following(false)
	for range 40 {
		n.renew(1)
		require.Empty(t, n.digests)
	}
}

func TestHungControllerIsNotRenewed(t *testing.T) {
	n := following(true)
	n.renew(1)
	clear(n.messages)
	n.Renew(n.now, 1, n.sequence, WayWell)
	require.Equal(t, Never, n.Advance(time.Minute))
	require.Empty(t, n.messages)
}

func TestRelayRepeatsBrieflyAndThenForgets(t *testing.T) {
	n := newTestNode()
	for _, sequence := range []uint64{7, 6} {
		n.Receive(0, "site", &wire.RenewalMessage{Renewals: []*wire.Renewal{{Session: 1, Sequence: sequence, Block: uint64(cell) / blockCells, Cells: bitOf(cell)}}})
	}
	for now := time.Duration(0); now != Never; now = n.Advance(now) {
		require.Less(t, now, 2*forgetAfter)
	}
	require.Len(t, n.digests, 2*len(voters))
	for _, digest := range n.digests {
		require.Equal(t, []uint64{7}, digest.Sequences)
	}
}

func TestEveryMessageFitsADatagram(t *testing.T) {
	const large = 1 << 63
	site, relay := newTestNode(), newTestNode()
	for session := range uint64(150) {
		site.Open(session, limits.DefaultTTL)
		for serial := range 450 {
			site.Follow(session, group.Cell(300, serial), true)
		}
		site.Renew(0, session, large, WayWell)
	}
	site.Advance(0)
	for _, message := range site.messages["r1"] {
		relay.Receive(0, "site", message)
	}
	relay.Advance(0)
	relay.Advance(period)
	// The acknowledgement of a full digest, from a cell whose every number is as long as can be.
	voter := startVoter(0)
	voter.session.Attachment, voter.session.Newest, voter.session.Barrier = large, large, large
	voter.sync()
	full := relay.digests[0]
	for i := range full.Sessions {
		full.Sessions[i] = uint64(voter.session.ID)
	}
	header := &wire.DigestAck{Cell: uint64(group.Cell(300, 0)), View: large, Quorum: 1, Applied: large, Relayed: true}
	voter.Hear("r", full, true, header, func(ack *wire.DigestAck) {
		relay.ToNode("relay", &wire.RenewalMessage{Ack: ack})
		relay.Receive(0, "v1", &wire.RenewalMessage{Ack: ack})
	})
	require.Greater(t, len(relay.messages["relay"]), 1)
	relay.Receive(0, "site", site.messages["r1"][0])
	relay.Advance(0)
	require.LessOrEqual(t, max(site.largest, relay.largest), transport.MaxDatagram)
}

func TestARelayThatIsBehindAnswersEachSiteOnce(t *testing.T) {
	n := following(true)
	for _, sequence := range []uint64{3, 5, 4} {
		n.Receive(0, "site", &wire.RenewalMessage{Renewals: []*wire.Renewal{{Session: 7, Sequence: sequence, Block: uint64(cell) / blockCells, Cells: bitOf(cell)}}})
	}
	n.Advance(0)
	require.Len(t, n.messages["site"], 1)
	n.Advance(period)
	require.Equal(t, []uint64{5}, n.digests[0].Sequences)
}

// answerFrom has some relays answer the last renewal with news, and returns all that were asked.
func (n *testNode) answerFrom(relays ...string) (asked []string) {
	for _, site := range relays {
		confirmation := &wire.Confirmation{Session: 1, Cell: uint64(cell), Attachment: 5, Sequence: n.sequence}
		n.Receive(n.now, site, &wire.RenewalMessage{FromRelay: true, Confirmations: []*wire.Confirmation{confirmation}})
	}
	return slices.Sorted(maps.Keys(n.messages))
}

// carriers are the relays that were sent renewals, and not only a probe.
func (n *testNode) carriers() (sites []string) {
	for _, site := range slices.Sorted(maps.Keys(n.messages)) {
		if slices.ContainsFunc(n.messages[site], func(m *wire.RenewalMessage) bool { return len(m.Renewals) > 0 }) {
			sites = append(sites, site)
		}
	}
	return sites
}

func TestASilentRelayIsReplacedOnlyByOneThatAnswers(t *testing.T) {
	n := following(true)
	for _, step := range []struct{ asked, answer, carriers []string }{
		{[]string{"r1"}, []string{"r1"}, []string{"r1"}},
		{[]string{"r1"}, nil, []string{"r1"}},
		{[]string{"r1", "r2"}, nil, []string{"r1"}},
		{[]string{"r1", "r3"}, []string{"r3"}, []string{"r1", "r3"}},
		{[]string{"r3"}, []string{"r3"}, []string{"r3"}},
		{[]string{"r3"}, []string{"r1", "r3"}, []string{"r3"}},
		{[]string{"r1"}, nil, []string{"r1"}},
	} {
		n.renew(1)
		require.Equal(t, step.asked, n.answerFrom(step.answer...), "renewal %d", n.sequence)
		require.Equal(t, step.carriers, n.carriers(), "renewal %d", n.sequence)
	}
}

func TestAStrandedRelaysStandInsTakeTurnsUntilOneIsServed(t *testing.T) {
	n := following(false)
	for _, step := range []struct {
		asked  string
		answer *wire.RenewalMessage
	}{
		{"r1", &wire.RenewalMessage{Stranded: true}}, {"r2", &wire.RenewalMessage{}}, {"r3", &wire.RenewalMessage{}},
		{"r2", &wire.RenewalMessage{}}, {"r3", &wire.RenewalMessage{Served: true}}, {"r3", &wire.RenewalMessage{Served: true}},
	} {
		n.renew(1)
		require.Equal(t, []string{step.asked}, n.answerFrom())
		step.answer.FromRelay = true
		n.Receive(n.now, step.asked, step.answer)
	}
}

func TestNewRelaysDisplaceTheOldOnlyIfTheyAnswer(t *testing.T) {
	n := following(true)
	n.renew(1)
	n.answerFrom("r1")
	n.layout = &roles.Layout{Ring: []string{"new", "r1", "r2"}, RelayCount: 1}
	n.renew(2)
	require.Equal(t, []string{"new", "r1"}, n.answerFrom("r1"))
	n.renew(1)
	require.Equal(t, []string{"r1"}, n.answerFrom("new"))
	n.renew(1)
	require.Equal(t, []string{"new"}, n.answerFrom())
}

func TestABeatFollowsOnlySteadyReadings(t *testing.T) {
	b := beat{}
	for _, ideal := range []time.Duration{80, 150, 30, 90} {
		b.follow(ideal * time.Millisecond)
	}
	require.Equal(t, period, b.next(0))
	b.follow(period + 85*time.Millisecond)
	b.follow(2*period + 88*time.Millisecond)
	require.Equal(t, 88*time.Millisecond, b.next(0))
	b.follow(95 * time.Millisecond)
	require.Equal(t, 88*time.Millisecond+beatNudge, b.next(0))
}

func renewal(session, sequence uint64) *wire.Renewal {
	return &wire.Renewal{Session: session, Sequence: sequence, Block: uint64(cell) / blockCells, Cells: bitOf(cell)}
}

func TestCollectorAnswersASiteOnceForAllItsRelays(t *testing.T) {
	n := newTestNode()
	n.layout = &roles.Layout{Ring: []string{"r1", "r2", "r3", "r4"}, RelayCount: 2}
	near, far := renewal(7, 3), renewal(7, 3)
	far.Block++
	n.Receive(0, "site", &wire.RenewalMessage{Collect: true, Renewals: []*wire.Renewal{near, far}})
	n.Receive(0, "other", &wire.RenewalMessage{Collect: true, Renewals: []*wire.Renewal{renewal(8, 1)}})
	n.Advance(period)
	require.Len(t, n.messages, 2)
	require.Len(t, n.messages["r1"][0].Renewals, 2)
	require.True(t, proto.Equal(far, n.messages["r2"][0].Renewals[0]))

	n.Receive(period, "r1", &wire.RenewalMessage{FromRelay: true, Briefs: []*wire.Brief{{Session: 7, Block: near.Block}, {Session: 9}}})
	n.Advance(period)
	require.Empty(t, n.messages["site"])
	n.Receive(period, "r2", &wire.RenewalMessage{FromRelay: true, Briefs: []*wire.Brief{{Session: 7, Block: far.Block}}})
	require.True(t, n.Owes())
	n.Advance(period)
	require.Len(t, n.messages["site"][0].Briefs, 2)

	// Two collectors that both carry a session, which has moved, must not pass its answers to and fro.
	n.Receive(0, "site", n.messages["site"][0])
	for now := period; now != Never; now = n.Advance(now) {
		require.Less(t, now, 3*forgetAfter)
	}
	require.Len(t, n.messages["site"], 1)
	require.Len(t, n.messages["other"], 1, "a site hears from its collector even if no relay has anything for it")
}

func TestCollectorThatHearsNoRelayKeepsTryingThemAll(t *testing.T) {
	n, asked := newTestNode(), map[string]int{}
	for sequence := range 50 {
		clear(n.messages)
		n.Receive(n.now, "site", &wire.RenewalMessage{Collect: true, Renewals: []*wire.Renewal{renewal(7, uint64(sequence+1))}})
		n.now += period
		n.Advance(n.now)
		delete(n.messages, "site")
		carriers := 0
		for relay, messages := range n.messages {
			asked[relay]++
			carriers += min(len(messages[0].Renewals), 1)
		}
		require.Equal(t, 1, carriers)
	}
	for _, relay := range n.layout.Ring {
		require.Greater(t, asked[relay], 1, relay)
	}
}

func FuzzRenewalMessage(f *testing.F) {
	relayed := answer{"v1", 1, 5, 9}.message()
	relayed.Ack.Relayed = true
	for _, message := range []*wire.RenewalMessage{
		answer{"v1", 1, 5, 9}.message(), relayed,
		{Renewals: []*wire.Renewal{{Session: 1, Sequence: 2, Block: uint64(cell) / blockCells, Cells: 9, Unproven: 8}}},
		{FromRelay: true, Briefs: []*wire.Brief{{Session: 1, Block: uint64(cell) / blockCells, Sequences: []uint64{4}, Cells: []uint64{1}}}},
		{FromRelay: true, UnknownCells: []uint64{1}, Confirmations: []*wire.Confirmation{{Session: 1, Cell: uint64(cell), Echo: 3}}},
		{Collect: true, Beat: true, Renewals: []*wire.Renewal{{Session: 1, Sequence: 2, Block: 1 << 60, Cells: 1<<63 | 9, Searching: true}}},
		{Beat: true},
		{Voters: []*wire.CellVoters{{Cell: 1, Voters: voters}}},
	} {
		encoded, err := message.MarshalVT()
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		n := following(true)
		n.renew(20)
		n.Receive(n.now, "site", &wire.RenewalMessage{Renewals: []*wire.Renewal{n.sent()}})
		for _, from := range []string{"v1", "r1"} {
			message := &wire.RenewalMessage{}
			if message.UnmarshalVT(payload) != nil {
				return
			}
			for _, confirmation := range n.Receive(n.now, from, message) {
				require.EqualValues(t, []uint64{1, uint64(cell)}, []uint64{confirmation.Session, confirmation.Cell})
			}
			n.renew(1)
		}
	})
}
