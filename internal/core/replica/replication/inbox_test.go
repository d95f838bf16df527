package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/wire"
)

// follower takes the appends that follow its log, and counts the others.
type follower struct {
	Network
	*Inbox
	t        *testing.T
	end      uint64
	refusals int
	stands   bool
}

func newFollower(t *testing.T) *follower {
	f := &follower{t: t}
	f.Inbox = NewInbox(f, raftlog.New(nil), 1<<20)
	f.Step("leader", appendOf(0, 10))
	return f
}

func (f *follower) Distance(string) time.Duration { return 0 }
func (f *follower) Term() uint64                  { return 3 }
func (f *follower) Appended() uint64              { return f.end }
func (f *follower) LogEnd() uint64                { return f.end }
func (f *follower) Ignores(*raftpb.Message) bool  { return f.stands }

func (f *follower) Step(_ string, message *raftpb.Message) {
	switch {
	case f.stands:
	case message.GetIndex() > f.end:
		f.refusals++
	default:
		require.NoError(f.t, f.log.Append(message.Entries))
		f.end = max(f.end, message.GetIndex()+uint64(len(message.Entries)))
	}
}

// get takes an append, in which some entries name copies that never come.
func (f *follower) get(after, last uint64, abridged ...uint64) {
	message := raftlog.MessagesToWire([]*raftpb.Message{appendOf(after, last)})[0]
	for _, index := range abridged {
		message.Entries[index-after-1].Abridged = &wire.Abridgement{Sequence: index}
	}
	f.AddAppend("leader", message)
}

func (f *follower) wait(period time.Duration) {
	f.SetTime(f.now + period)
	f.Deliver()
}

func TestAFollowerKeepsWhatIsBehindALateAppend(t *testing.T) {
	f := newFollower(t)
	f.get(20, 30)
	f.get(30, 400)
	f.wait(relayWait)
	require.Zero(t, f.refusals)
	f.wait(time.Millisecond)
	f.wait(time.Second)
	require.Equal(t, 1, f.refusals)

	f.Step("leader", appendOf(10, 20))
	f.Deliver()
	require.EqualValues(t, 400, f.end)
}

func TestAnEntryThatIsSentAgainClosesItsGap(t *testing.T) {
	f := newFollower(t)
	f.get(10, 400, 12)
	f.wait(relayWait + time.Millisecond)
	require.Equal(t, 1, f.refusals)
	require.EqualValues(t, 10, f.end)

	f.Step("leader", appendOf(10, 15))
	f.Deliver()
	require.EqualValues(t, 400, f.end)
}

func TestAppendsOutlastAFailedBidToLead(t *testing.T) {
	f := newFollower(t)
	f.stands = true
	f.get(10, 20)
	f.stands = false
	f.get(20, 30)
	require.EqualValues(t, 30, f.end)
}

func TestAnInboxGivesUpOnALeaderThatNeverAnswers(t *testing.T) {
	f := newFollower(t)
	f.get(10, 20, 11)
	f.get(20, 30)
	f.wait(earlyLast + time.Millisecond)
	require.False(t, f.Waits())
	require.EqualValues(t, 10, f.end)
}
