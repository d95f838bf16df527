package replica

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"example.com/kestrel/internal/wire"
)

// commandField is the number of Proposal.command.
const commandField = 6

// encodeCopied returns only the header of an entry, since Raft copies whatever it is given.
func (r *Replica) encodeCopied(p *proposal) []byte {
	s, command := &r.proposals, p.Command
	p.Command = nil
	header := protowire.AppendTag(wire.Encode(p.Proposal), commandField, protowire.BytesType)
	header = protowire.AppendVarint(header, uint64(len(command)))
	p.Command = command
	if s.wholes == nil {
		s.wholes = map[string][]byte{}
	}
	s.wholes[string(header)] = p.copied.Whole(header)
	return header
}

// makeWhole completes those entries as Raft hands them back, and with them its own log. A header alone
// does not decode, so one that was missed would stop the replica before it was saved.
func (r *Replica) makeWhole(messages []*raftpb.Message) {
	s := &r.proposals
	if s.wholes == nil {
		return
	}
	for _, message := range messages {
		if message.GetType() != raftpb.MsgStorageAppend {
			continue
		}
		for _, entry := range message.Entries {
			if whole, found := s.wholes[string(entry.Data)]; found {
				entry.Data = whole
			}
		}
	}
	s.wholes = nil
}
