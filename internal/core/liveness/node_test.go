package liveness

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/liveness/relays"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const cell = group.ID(1 << 16)

var voters = []string{"v1", "v2", "v3"}

// testNode records what a node sends. Every cell has the same three voters.
type testNode struct {
	*Node
	layout   *relays.Layout
	now      time.Duration
	sequence uint64
	digests  []*wire.Digest
	messages map[string][]*wire.RenewalMessage
	largest  int
}

func newTestNode() *testNode {
	n := &testNode{messages: map[string][]*wire.RenewalMessage{}}
	n.layout = &relays.Layout{Ring: []string{"r1", "r2", "r3"}, RelayPairs: 1}
	n.Node = NewNode(n, n, "self", func() *relays.Layout { return n.layout })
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
		n.Renew(1, n.sequence)
		n.Advance(n.now)
	}
}

func following(holds bool) *testNode {
	n := newTestNode()
	n.Open(1)
	n.Follow(1, cell, holds)
	return n
}

type answer struct {
	voter                      string
	view, attachment, sequence uint64
}

func (a answer) message() *wire.RenewalMessage {
	return &wire.RenewalMessage{Ack: &wire.DigestAck{
		Cell: uint64(cell), View: a.view, Quorum: 2, Applied: 50, Sessions: []uint64{1}, Sequences: []uint64{a.sequence},
		Attachments: []uint64{a.attachment}, Newest: []uint64{a.sequence}, Barriers: []uint64{a.sequence},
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
		"a probe":           {[]answer{{"v1", 1, 5, 9}, {"v2", 1, 5, 0}}, 0},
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

func TestUnconfirmedOwnerGoesDirectAndThenOnlyProbes(t *testing.T) {
	n := following(true)
	n.renew(directAfter)
	require.Empty(t, n.digests)
	require.Len(t, n.messages, relays.Lanes)
	n.renew(1)
	require.Len(t, n.digests, len(voters))
	require.Equal(t, []uint64{n.sequence}, n.digests[0].Sequences)

	n.renew(probeAfter - directAfter)
	require.Equal(t, []uint64{0}, n.digests[0].Sequences)
	require.Equal(t, bitOf(cell), n.messages["r3"][0].Renewals[0].Probed, "the silent relays are passed over, and probes go to the next")

	for _, voter := range voters[:2] {
		n.Receive(n.now, voter, answer{voter, 1, 5, 0}.message())
	}
	n.renew(1)
	require.Equal(t, []uint64{n.sequence}, n.digests[0].Sequences)
}

func TestFollowingAgainDoesNotPutOffTheProbes(t *testing.T) {
	n := following(true)
	for range probeAfter + 1 {
		n.Unfollow(1, cell)
		n.Follow(1, cell, true)
		n.renew(1)
	}
	require.Equal(t, []uint64{0}, n.digests[0].Sequences)
}

func TestStandbyNeverGoesDirect(t *testing.T) {
	n := following(false)
	for range 2 * probeAfter {
		n.renew(1)
		require.Empty(t, n.digests)
	}
}

func TestHungControllerIsNotRenewed(t *testing.T) {
	n := following(true)
	n.renew(1)
	clear(n.messages)
	n.Renew(1, n.sequence)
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
	require.Len(t, n.digests, 3*len(voters))
	for _, digest := range n.digests {
		require.Equal(t, []uint64{7}, digest.Sequences)
	}
}

func TestEveryMessageFitsADatagram(t *testing.T) {
	const large = 1 << 63
	site, relay := newTestNode(), newTestNode()
	for session := range uint64(150) {
		site.Open(session)
		for serial := range 450 {
			site.Follow(session, group.Cell(300, serial), true)
		}
		site.Renew(session, large)
	}
	site.Advance(0)
	for _, message := range site.messages["r1"] {
		relay.Receive(0, "site", message)
	}
	relay.Advance(0)
	// The acknowledgement of a full digest, from a cell whose every number is as long as can be.
	voter := startVoter(0)
	voter.session.Attachment, voter.session.Newest, voter.session.Barrier = large, large, large
	full := relay.digests[0]
	for i := range full.Sessions {
		full.Sessions[i] = uint64(voter.session.ID)
	}
	header := &wire.DigestAck{Cell: uint64(group.Cell(300, 0)), View: large, Quorum: 1, Applied: large, Relayed: true}
	voter.Hear(full, true, header, func(ack *wire.DigestAck) {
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
	require.Equal(t, []uint64{5}, n.digests[0].Sequences)
}

// answerAll has every node that was asked answer, and one of them with news.
func (n *testNode) answerAll(fresh string) (asked []string) {
	for _, site := range n.layout.Ring {
		if sent := n.messages[site]; len(sent) > 0 && !sent[0].Renewals[0].Quiet {
			answer := &wire.RenewalMessage{FromRelay: true}
			if asked = append(asked, site); site == fresh {
				answer.Confirmations = []*wire.Confirmation{{Session: 1, Cell: uint64(cell), Attachment: 5, Sequence: n.sequence}}
			}
			n.Receive(n.now, site, answer)
		}
	}
	return asked
}

func TestOnlyTheFresherRelayIsAskedWhileAllIsWell(t *testing.T) {
	n := following(true)
	for _, step := range []struct {
		fresh string
		asked []string
	}{
		{"r2", []string{"r1", "r2"}}, {"r2", []string{"r2"}}, {"", []string{"r2"}},
		{"r1", []string{"r1", "r2"}}, {"r1", []string{"r1", "r2"}}, {"r1", []string{"r1"}},
	} {
		n.renew(1)
		require.Len(t, n.messages, relays.Lanes)
		require.Equal(t, step.asked, n.answerAll(step.fresh), "renewal %d", n.sequence)
	}
}

func TestNewRelaysDisplaceTheOldOnlyOnceTheyAnswer(t *testing.T) {
	n := following(true)
	n.renew(1)
	n.answerAll("r1")
	n.layout = &relays.Layout{Ring: []string{"new1", "new2", "r1", "r2"}, RelayPairs: 1}
	n.renew(1)
	require.ElementsMatch(t, n.layout.Ring, slices.Collect(maps.Keys(n.messages)))
	for _, site := range n.layout.Relays() {
		n.Receive(n.now, site, &wire.RenewalMessage{FromRelay: true})
	}
	n.renew(1)
	require.ElementsMatch(t, n.layout.Relays(), slices.Collect(maps.Keys(n.messages)))
}

func TestSecondRelaySendsHalfwayBetweenTheFirstsDigests(t *testing.T) {
	const period = limits.RenewalPeriod
	for _, beatAt := range []time.Duration{period / 20, period / 4, period / 2, period * 9 / 10} {
		n := newTestNode()
		var sentAt []time.Duration
		for now := time.Duration(0); now < 5*period; now += time.Millisecond {
			n.digests = nil
			n.Receive(now, "site", &wire.RenewalMessage{Renewals: []*wire.Renewal{renewal(1, 1)}, Beat: now%period == beatAt})
			if n.Advance(now); len(n.digests) > 0 {
				require.True(t, now == 0 || now-sentAt[len(sentAt)-1] <= period, "a digest was put off")
				sentAt = append(sentAt, now)
			}
		}
		require.Equal(t, (beatAt+period/2)%period, sentAt[len(sentAt)-1]%period)
		require.LessOrEqual(t, len(sentAt), 6)
	}
}

func renewal(session, sequence uint64) *wire.Renewal {
	return &wire.Renewal{Session: session, Sequence: sequence, Block: uint64(cell) / blockCells, Cells: bitOf(cell)}
}

func TestCollectorAnswersASiteOnceForAllItsRelays(t *testing.T) {
	n := newTestNode()
	n.layout = &relays.Layout{Ring: []string{"r1", "r2", "r3", "r4"}, RelayPairs: 2}
	near, far := renewal(7, 3), renewal(7, 3)
	far.Block++
	n.Receive(0, "site", &wire.RenewalMessage{Lane: 2, Renewals: []*wire.Renewal{near, far}})
	n.Receive(0, "other", &wire.RenewalMessage{Lane: 2, Renewals: []*wire.Renewal{renewal(8, 1)}})
	n.Advance(0)
	require.Len(t, n.messages, 2)
	require.Len(t, n.messages["r2"][0].Renewals, 2)
	require.True(t, proto.Equal(far, n.messages["r4"][0].Renewals[0]))

	n.Receive(0, "r2", &wire.RenewalMessage{FromRelay: true, Briefs: []*wire.Brief{{Session: 7, Block: near.Block}, {Session: 9}}})
	n.Advance(0)
	require.Empty(t, n.messages["site"])
	n.Receive(0, "r4", &wire.RenewalMessage{FromRelay: true, Briefs: []*wire.Brief{{Session: 7, Block: far.Block}}})
	require.True(t, n.Owes())
	n.Advance(0)
	require.Len(t, n.messages["site"][0].Briefs, 2)

	// Two collectors that both carry a session, which has moved, must not pass its answers to and fro.
	n.Receive(0, "site", n.messages["site"][0])
	for now := time.Duration(0); now != Never; now = n.Advance(now) {
		require.Less(t, now, 3*forgetAfter)
	}
	require.Len(t, n.messages["site"], 1)
	require.Len(t, n.messages["other"], 1, "a site hears from its collector even if no relay has anything for it")
}

// Two blocks share their relays, so giving up on the last one for one block forgets it for the other too.
func TestCollectorThatHearsNoRelayKeepsTryingThemAll(t *testing.T) {
	n := newTestNode()
	n.layout = &relays.Layout{Ring: []string{"r1", "r2", "r3", "r4", "r5", "r6"}, RelayPairs: 1}
	var tried []string
	for sequence := range uint64(4 * relayPatience) {
		far := renewal(7, sequence+1)
		far.Block++
		clear(n.messages)
		n.Receive(n.now, "site", &wire.RenewalMessage{Lane: 1, Renewals: []*wire.Renewal{renewal(7, sequence+1), far, renewal(8, sequence+1)}})
		n.Advance(n.now)
		n.now += limits.RenewalPeriod
		delete(n.messages, "site")
		require.NotEmpty(t, n.messages)
		if len(n.messages) == 1 {
			tried = slices.AppendSeq(tried, maps.Keys(n.messages))
		}
	}
	require.Equal(t, []string{"r1", "r3", "r5", "r1", "r3"}, slices.Compact(tried))
}

func FuzzRenewalMessage(f *testing.F) {
	relayed := answer{"v1", 1, 5, 9}.message()
	relayed.Ack.Relayed = true
	for _, message := range []*wire.RenewalMessage{
		answer{"v1", 1, 5, 9}.message(), relayed,
		{Renewals: []*wire.Renewal{{Session: 1, Sequence: 2, Block: uint64(cell) / blockCells, Cells: 9, Probed: 8}}},
		{FromRelay: true, Briefs: []*wire.Brief{{Session: 1, Block: uint64(cell) / blockCells, Sequences: []uint64{4}, Cells: []uint64{1}}}},
		{FromRelay: true, UnknownCells: []uint64{1}, Confirmations: []*wire.Confirmation{{Session: 1, Cell: uint64(cell), Reachable: true}}},
		{Lane: 2, Beat: true, Renewals: []*wire.Renewal{{Session: 1, Sequence: 2, Block: 1 << 60, Cells: 9, Quiet: true}}},
		{Beat: true},
		{Voters: []*wire.CellVoters{{Cell: 1, Voters: voters}}},
	} {
		encoded, err := message.MarshalVT()
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		n := following(true)
		n.renew(probeAfter + 1)
		n.Receive(n.now, "site", n.messages["r3"][0])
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
