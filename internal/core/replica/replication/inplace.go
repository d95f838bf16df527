package replication

import (
	"hash/crc32"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"example.com/kestrel/internal/wire"
)

// A copied frame becomes an entry in the memory in which it arrived, before Raft sees it. In a burst, fresh memory costs more in page faults
// than all that is then done with it.

// withHeader returns a header followed by a frame's command. That uses up the frame's headroom, if it lies just before the command.
func withHeader(header []byte, frame *wire.Request) []byte {
	headroom, command := frame.HeaderRoom, frame.Command
	at := len(headroom) + 1 + protowire.SizeVarint(uint64(len(command)))
	end := at + len(command)
	if len(header) > at || at == end || end > cap(headroom) || &headroom[:end][at] != &command[0] {
		return slices.Concat(header, command)
	}
	data := headroom[at-len(header) : end]
	copy(data, header)
	return data
}

// Whole returns the entry that has the command behind a header, and notes its checksum for the followers.
func (c *Copied) Whole(header []byte) []byte {
	whole := withHeader(header, c.frame)
	c.checksum = crc32.Checksum(whole, castagnoli)
	return whole
}

// Proposed frees the frame, of which Raft has made an entry of its own. The receiver may be nil.
func (c *Copied) Proposed() {
	if c != nil {
		c.frame = nil
	}
}
