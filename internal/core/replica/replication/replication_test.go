package replication

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/detector"
	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/wire"
)

// site is a leader or a follower. Its log takes an append only in its turn, and counts the others.
type site struct {
	log      *raftlog.Log
	inbox    *Inbox
	sent     map[string][]*wire.Envelope
	backlog  int
	rejected int
}

func newSite() *site {
	s := &site{log: raftlog.New(nil), sent: map[string][]*wire.Envelope{}}
	s.inbox = NewInbox(s, s.log, 0)
	return s
}

func (s *site) Send(to string, envelope *wire.Envelope)       { s.sent[to] = append(s.sent[to], envelope) }
func (s *site) SendBurst(to string, envelope *wire.Envelope)  { s.Send(to, envelope) }
func (s *site) SendQueued(to string, envelope *wire.Envelope) { s.Send(to, envelope) }
func (s *site) Backlog(string) int                            { return s.backlog }
func (*site) Leads() bool                                     { return true }
func (*site) Busy(string) bool                                { return false }
func (*site) Ignores(*raftpb.Message) bool                    { return false }
func (*site) Abridges() bool                                  { return false }
func (*site) CopiedIn(*wire.Entry) *Copied                    { return nil }
func (*site) Distance(string) time.Duration                   { return 0 }
func (*site) Term() uint64                                    { return 3 }
func (s *site) Appended() uint64                              { return s.LogEnd() }

func (s *site) LogEnd() uint64 {
	_, index := s.log.Last()
	return index
}

func (s *site) Step(_ string, message *raftpb.Message) {
	if message.GetIndex() != s.LogEnd() || s.log.Append(message.Entries) != nil {
		s.rejected++
	}
}

func (s *site) receive(envelopes []*wire.Envelope) {
	for _, envelope := range envelopes {
		for _, message := range envelope.Raft {
			s.inbox.AddAppend("", message)
		}
		for _, order := range envelope.Consignments {
			s.inbox.AddConsignment("", order)
		}
	}
	s.inbox.Relay()
}

func outboxTo(sender *Sender, site string) *Outbox {
	return sender.NewOutbox(detector.New("leader", nil).Add(site))
}

func atOnce(Batch) time.Duration { return 0 }

func TestAppendsLeaveTogetherOnceTheyAreDueAndTheLinkIsFree(t *testing.T) {
	leader := newSite()
	sender := NewSender(leader, 1<<20)
	o := outboxTo(sender, "b")
	inASecond := func(batch Batch) time.Duration { return batch.EntriesSince + time.Second }
	o.Add(appendOf(0, 2))
	o.Add(appendOf(2, 5))
	require.Equal(t, time.Second, o.Flush(inASecond))

	sender.SetTime(time.Second)
	leader.backlog = math.MaxInt32
	require.Less(t, o.Flush(inASecond), never)
	require.Empty(t, leader.sent)
	leader.backlog = 0
	require.Equal(t, never, o.Flush(inASecond))
	require.Len(t, leader.sent["b"], 1)
	require.Len(t, leader.sent["b"][0].Raft[0].Entries, 5)
}

// relaying has the leader give its neighbour the first of two appends for a far voter, and send the second itself.
func relaying(t *testing.T) (near, far *site) {
	leader, near, far := newSite(), newSite(), newSite()
	sender := NewSender(leader, 0)
	o := outboxTo(sender, "far")
	o.SetRelay(outboxTo(sender, "near"))
	for _, message := range []*raftpb.Message{appendOf(0, 10), appendOf(10, 20)} {
		o.Add(message)
		o.Flush(atOnce)
	}
	near.receive(leader.sent["near"])
	require.Empty(t, near.sent, "it has yet to get the entries")
	far.receive(leader.sent["far"])
	require.Zero(t, far.LogEnd())
	return near, far
}

func TestAppendsThatTookTwoPathsReachRaftInOrder(t *testing.T) {
	near, far := relaying(t)
	near.Step("leader", appendOf(0, 20))
	near.inbox.Relay()
	far.receive(near.sent["far"])
	require.EqualValues(t, 20, far.LogEnd())
	require.Zero(t, far.rejected)
}

func TestARelayWithAnotherTermsEntriesSendsNoneAndNobodyWaitsForEver(t *testing.T) {
	near, far := relaying(t)
	stale := appendOf(0, 20)
	for _, entry := range stale.Entries {
		*entry.Term--
	}
	near.Step("another leader", stale)
	near.inbox.Relay()
	require.Empty(t, near.sent)

	far.inbox.SetTime(relayWait + 1)
	far.inbox.Deliver()
	require.Equal(t, 1, far.rejected)
}
