package replica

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
