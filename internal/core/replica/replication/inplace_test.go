package replication

import (
	"bytes"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/wire"
)

func TestAFrameBecomesAnEntryWhereItLiesIfItHasRoom(t *testing.T) {
	room := wire.Encode(&wire.Request{HeaderRoom: make([]byte, 16)})
	for _, size := range []int{1, 127, 128, 20_000} {
		command := bytes.Repeat([]byte("c"), size)
		encoded := wire.Encode(&wire.Request{Command: command})
		for _, test := range []struct {
			frame       []byte
			headerBytes int
			inPlace     bool
		}{
			{slices.Concat(room, encoded), 18, true},
			{slices.Concat(room, encoded), 3, true},
			{slices.Concat(room, encoded), 30, false},
			{slices.Concat(encoded, room), 3, false},
			{slices.Concat(room, wire.Encode(&wire.Request{Id: 1}), encoded), 3, false},
			{slices.Clone(encoded), 1, false},
		} {
			frame, header := &wire.Request{}, bytes.Repeat([]byte("h"), test.headerBytes)
			require.NoError(t, frame.UnmarshalVTUnsafe(test.frame))
			entry := withHeader(header, frame)
			require.Equal(t, slices.Concat(header, command), entry)
			require.Equal(t, test.inPlace, &entry[len(header)] == &frame.Command[0])
		}
	}
}

func TestACopyThatDiffersFromTheLeadersFrameMakesNoEntry(t *testing.T) {
	named := &wire.Abridgement{Site: "heir", Stream: 7, Sequence: 1, Checksum: crc32.Checksum([]byte("header, command"), castagnoli)}
	for command, want := range map[string]string{"command": "header, command", "another": "header, "} {
		r := NewInbox(nil, nil, 100)
		r.AddCopy("stranger", &wire.Request{Id: 7, Sequence: 1, Command: []byte("command")})
		r.AddCopy("heir", &wire.Request{Id: 7, Sequence: 1, Command: []byte(command)})
		g := gap{entry: &raftpb.Entry{Data: []byte("header, ")}, Abridgement: named}
		require.Equal(t, command == "command", r.copies.fill(g))
		require.Equal(t, want, string(g.entry.Data))
	}
}
