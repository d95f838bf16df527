package replica

import (
	"hash/crc32"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"example.com/kestrel/internal/wire"
)

// A copied frame becomes an entry in the memory in which it arrived. In a burst, fresh memory costs more in page faults
// than all that is then done with it.

// commandField is the number of Proposal.command.
const commandField = 6

// withHeader returns a header followed by a frame's command. That uses up the frame's room, if it lies just before the command.
func withHeader(header []byte, frame *wire.Request) []byte {
	room, command := frame.HeaderRoom, frame.Command
	at := len(room) + 1 + protowire.SizeVarint(uint64(len(command)))
	end := at + len(command)
	if len(header) > at || at == end || end > cap(room) || &room[:end][at] != &command[0] {
		return slices.Concat(header, command)
	}
	data := room[at-len(header) : end]
	copy(data, header)
	return data
}

// encodeCopied returns only the header of an entry, since Raft copies whatever it is given.
func (r *Replica) encodeCopied(p *proposal) []byte {
	s, frame := &r.proposals, p.copied.frame
	p.Command = nil
	header := protowire.AppendTag(wire.Encode(p.Proposal), commandField, protowire.BytesType)
	header = protowire.AppendVarint(header, uint64(len(frame.Command)))
	p.Command = frame.Command
	whole := withHeader(header, frame)
	p.copied.checksum = crc32.Checksum(whole, castagnoli)
	if s.wholes == nil {
		s.wholes = map[string][]byte{}
	}
	s.wholes[string(header)] = whole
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
