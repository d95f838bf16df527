package raftlog

import (
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/wire"
)

// EntriesToWire gives entries a generated encoder. They share their data.
func EntriesToWire(entries []*raftpb.Entry) []*wire.Entry {
	block := make([]wire.Entry, len(entries))
	converted := make([]*wire.Entry, len(entries))
	for i, entry := range entries {
		to := &block[i]
		to.Type, to.Term, to.Index, to.Data = int32(entry.GetType()), entry.GetTerm(), entry.GetIndex(), entry.Data
		converted[i] = to
	}
	return converted
}

// EntriesFromWire is the reverse of EntriesToWire.
func EntriesFromWire(entries []*wire.Entry) []*raftpb.Entry {
	block := make([]raftpb.Entry, len(entries))
	converted := make([]*raftpb.Entry, len(entries))
	for i, entry := range entries {
		to := &block[i]
		to.Type, to.Term, to.Index, to.Data = (*raftpb.EntryType)(&entry.Type), &entry.Term, &entry.Index, entry.Data
		converted[i] = to
	}
	return converted
}

// MessagesToWire returns messages that share their entries' data.
func MessagesToWire(messages []*raftpb.Message) []*wire.RaftMessage {
	converted := make([]*wire.RaftMessage, len(messages))
	for i, m := range messages {
		converted[i] = &wire.RaftMessage{
			Type: int32(m.GetType()), To: m.GetTo(), From: m.GetFrom(), Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(),
			Entries: EntriesToWire(m.Entries), Commit: m.GetCommit(), Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.Context,
		}
	}
	return converted
}

// MessageFromWire returns a message that shares its fields with the one that travelled.
func MessageFromWire(m *wire.RaftMessage) *raftpb.Message {
	return &raftpb.Message{
		Type: (*raftpb.MessageType)(&m.Type), To: &m.To, From: &m.From, Term: &m.Term, LogTerm: &m.LogTerm, Index: &m.Index,
		Entries: EntriesFromWire(m.Entries), Commit: &m.Commit, Reject: &m.Reject, RejectHint: &m.RejectHint, Context: m.Context,
	}
}
