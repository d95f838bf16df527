package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func appendOf(after, last uint64) *raftpb.Message {
	message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), To: new(uint64(2)), Term: new(uint64(3)), Index: &after}
	for index := after + 1; index <= last; index++ {
		message.Entries = append(message.Entries, &raftpb.Entry{Index: &index, Term: new(uint64(3)), Data: make([]byte, 99)})
	}
	return message
}

func (o *Outbox) wait(messages ...*raftpb.Message) {
	for _, message := range messages {
		o.supersede(message)
		o.messages = append(o.messages, message)
		o.bytes += entryBytes(message)
	}
}

// spans lists, for each waiting append, the index before it and its last.
func (o *Outbox) spans(t *testing.T) (spans [][2]uint64) {
	entries := 0
	for _, message := range o.messages {
		spans = append(spans, [2]uint64{message.GetIndex(), message.GetIndex() + uint64(len(message.Entries))})
		entries += len(message.Entries)
	}
	require.Equal(t, 100*entries, o.bytes)
	return spans
}

func TestARepeatTakesThePlaceOfWaitingAppends(t *testing.T) {
	var o Outbox
	o.wait(appendOf(10, 20), appendOf(20, 30), appendOf(30, 30), appendOf(30, 40))
	require.Len(t, o.spans(t), 4)
	o.wait(appendOf(20, 25))
	require.Equal(t, [][2]uint64{{10, 20}, {20, 25}}, o.spans(t))
}

func TestARepeatedProbeLeavesOutWhatIsOnItsWay(t *testing.T) {
	p := NewSender(nil, 0).NewOutbox(nil)
	send := func(message *raftpb.Message) [][2]uint64 {
		p.messages = nil
		p.bytes = 0
		p.wait(message)
		p.trimRepeat()
		return p.spans(t)
	}
	require.Equal(t, [][2]uint64{{10, 20}}, send(appendOf(10, 20)))
	require.Equal(t, [][2]uint64{{10, 10}}, send(appendOf(10, 20)))
	require.Equal(t, [][2]uint64{{10, 10}, {20, 25}}, send(appendOf(10, 25)))

	p.unanswered.take(&raftpb.Message{Index: new(uint64(40)), Reject: new(true)})
	require.Equal(t, [][2]uint64{{10, 10}}, send(appendOf(10, 25)), "that refusal was of an earlier append")
	p.unanswered.take(&raftpb.Message{Index: new(uint64(10))})
	require.Equal(t, [][2]uint64{{10, 25}}, send(appendOf(10, 25)), "only the empty one has arrived")
}

func TestWhatAFollowerHasAnsweredForIsNotSentAgain(t *testing.T) {
	var o Outbox
	o.wait(appendOf(10, 20), appendOf(20, 30), appendOf(30, 40))
	answer := func(from, term uint64, reject bool) {
		o.dropAnswered(&raftpb.Message{From: &from, Term: &term, Index: new(uint64(35)), Reject: &reject})
	}
	answer(2, 3, true)
	answer(2, 2, false)
	answer(1, 3, false)
	require.Len(t, o.spans(t), 3)
	answer(2, 3, false)
	require.Equal(t, [][2]uint64{{30, 40}}, o.spans(t))
}

func TestAnAppendDisplacesNoneForAnotherIdentity(t *testing.T) {
	var o Outbox
	other := appendOf(10, 20)
	other.To = new(uint64(7))
	o.wait(appendOf(10, 20), other)
	require.Equal(t, [][2]uint64{{10, 20}, {10, 20}}, o.spans(t))
}
