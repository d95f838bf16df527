package sim

import (
	"fmt"
	"log/slog"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/wire"
)

// teller turns a core's log lines into lines of the trace.
type teller struct{ member *member }

func (t teller) Write(line []byte) (int, error) {
	_, message, _ := strings.Cut(strings.TrimSpace(string(line)), "msg=")
	t.member.site.w.tell("%v %s", t.member, message)
	return len(line), nil
}

func (w *world) logger(m *member) *slog.Logger {
	if w.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(teller{m}, nil))
}

// tellMessage writes a line that starts with "net", so that they are easy to leave out.
func (w *world) tellMessage(from *site, to string, message proto.Message) {
	if w.trace == nil {
		return
	}
	text := fmt.Sprint(message)
	if envelope, ok := message.(*wire.Envelope); ok {
		rest := proto.CloneOf(envelope)
		rest.Group, rest.Raft = 0, nil
		if rest.SnapshotChunk != nil {
			rest.SnapshotChunk.Keys, rest.SnapshotChunk.Values = nil, nil
		}
		text = fmt.Sprintf("/%d %v", cellOf(envelope.Group), rest)
		for _, encoded := range envelope.Raft {
			decoded := &raftpb.Message{}
			must(proto.Unmarshal(encoded, decoded))
			text += " | " + strings.ReplaceAll(raft.DescribeMessage(decoded, func([]byte) string { return "" }), "\n", "")
		}
	}
	w.tell("net %s>%s %s", from, to, text)
}

func decodeChange(entry *raftpb.Entry) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	must(proto.Unmarshal(entry.Data, change))
	return change
}
