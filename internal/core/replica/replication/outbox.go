package replication

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/detector"
	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/wire"
)

// Sender is what the outboxes of one replica share.
type Sender struct {
	source Source
	now    time.Duration
	// largeBytes is the size from which appends are relayed, and not repeated.
	largeBytes int
	// rate is the log's recent growth in bytes a second, and volume the replica's at the last tick.
	rate, volume int
}

// NewSender takes the replica's size of a step.
func NewSender(source Source, chunkBytes int) *Sender {
	return &Sender{source: source, largeBytes: chunkBytes / largeShare}
}

// SetTime gives the time of the calls that follow, on all its outboxes.
func (s *Sender) SetTime(now time.Duration) { s.now = now }

// Outbox has Raft's messages that travel to one peer in order, on the log's connection.
type Outbox struct {
	sender *Sender
	peer   *detector.Peer
	// held keeps all that is queued from leaving.
	held bool
	queue
	detour
	catchUp
}

// NewOutbox returns an empty one.
func (s *Sender) NewOutbox(peer *detector.Peer) *Outbox { return &Outbox{sender: s, peer: peer} }

type queue struct {
	messages []*raftpb.Message
	bytes    int
	// since is when the queue last stopped being empty, and entriesSince when it got entries.
	since, entriesSince time.Duration
	urgent              bool
	// answersIn is about the least time in which the peer has lately saved an append, or zero. The
	// append that is being timed ends at index timed.
	answersIn, timedAt time.Duration
	timed              uint64
	unanswered         unanswered
}

// Batch describes what waits in an outbox.
type Batch struct {
	// Urgent says that it has something other than routine replication.
	Urgent, HasEntries bool
	// Since is when its first message came, and EntriesSince its first entry.
	Since, EntriesSince time.Duration
	// After is the index that its first message follows.
	After uint64
}

// Add queues a message, and sends the batch if that fills it.
func (o *Outbox) Add(message *raftpb.Message) {
	o.supersede(message)
	if len(o.messages) == 0 {
		o.since = o.sender.now
	}
	if o.bytes == 0 {
		o.entriesSince = o.sender.now
	}
	o.bytes += entryBytes(message)
	waits := o.bytes >= BatchBytes && (o.held || o.Paced() || o.backedUp())
	o.urgent = o.urgent || message.GetType() != raftpb.MsgApp
	if n := len(o.messages); n == 0 || waits || !merge(o.messages[n-1], message) {
		o.messages = append(o.messages, message)
	}
	if o.bytes < BatchBytes || waits {
		return
	}
	o.sendBacklog()
	if len(o.messages) > 0 && !o.backedUp() {
		o.sendAll()
	}
}

// merge folds a message into the one before it where one can stand for both.
func merge(first, second *raftpb.Message) bool {
	if first.GetType() != second.GetType() || first.GetTerm() != second.GetTerm() ||
		first.GetTo() != second.GetTo() || first.GetFrom() != second.GetFrom() {
		return false
	}
	switch first.GetType() {
	case raftpb.MsgApp:
		if first.GetIndex()+uint64(len(first.Entries)) != second.GetIndex() {
			return false
		}
		// The slice belongs to Raft's log, so appending must copy it.
		first.Entries = append(first.Entries[:len(first.Entries):len(first.Entries)], second.Entries...)
		first.Commit = second.Commit
		return true
	case raftpb.MsgAppResp:
		if first.GetReject() || second.GetReject() {
			return false
		}
		first.Index = new(max(first.GetIndex(), second.GetIndex()))
		return true
	}
	return false
}

// Hold has the appends wait, or lets them go again.
func (o *Outbox) Hold(held bool) { o.held = held }

// Hurry makes what waits urgent.
func (o *Outbox) Hurry() { o.urgent = len(o.messages) > 0 }

// Discard drops what waits, and forgets what has been sent.
func (o *Outbox) Discard() { o.queue = queue{} }

// Flush sends what is due, and returns when the rest will be. dueAt says when a batch that is not full should leave.
func (o *Outbox) Flush(dueAt func(Batch) time.Duration) time.Duration {
	if o.held {
		return never
	}
	if o.Paced() {
		return o.sendPaced()
	}
	o.sendBacklog()
	if len(o.messages) == 0 {
		return never
	}
	due := dueAt(Batch{Urgent: o.urgent, HasEntries: o.bytes != 0, Since: o.since, EntriesSince: o.entriesSince, After: o.messages[0].GetIndex()})
	if due > o.sender.now && o.bytes < BatchBytes {
		return due
	}
	if o.backedUp() {
		return o.awaitLink()
	}
	o.sendAll()
	return never
}

func (o *Outbox) sendAll() {
	o.trimRepeat()
	if last := o.messages[len(o.messages)-1]; len(last.Entries) > 0 && o.timed == 0 {
		o.timed = last.GetIndex() + uint64(len(last.Entries))
		o.timedAt = o.sender.now
	}
	messages := raftlog.MessagesToWire(o.messages)
	if o.abridge(messages) || !o.consign(messages) {
		o.sender.source.SendQueued(o.peer.Site, &wire.Envelope{Raft: messages, Unordered: o.consigned != 0})
	}
	clear(o.messages)
	o.messages, o.bytes, o.urgent = o.messages[:0], 0, false
}

// Answered takes the peer's answer to an append.
func (o *Outbox) Answered(answer *raftpb.Message) {
	o.reviewDetour(o.sender.now, answer)
	o.timeAnswer(o.sender.now, answer)
	o.unanswered.take(answer)
	o.dropAnswered(answer)
}

func (o *Outbox) timeAnswer(now time.Duration, answer *raftpb.Message) {
	switch {
	case answer.GetReject():
		o.timed = 0
	case o.timed != 0 && answer.GetIndex() >= o.timed:
		took := max(now-o.timedAt, time.Microsecond)
		o.answersIn, o.timed = min(took, cmp.Or(o.answersIn+o.answersIn/8, took)), 0
	}
}

// AnswersIn is about the least time in which the peer has lately saved an append, or zero.
func (o *Outbox) AnswersIn() time.Duration { return o.answersIn }
