package sim

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/core/replica/raftlog"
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
		for _, decoded := range envelope.Raft {
			text += " | " + strings.ReplaceAll(raft.DescribeMessage(raftlog.MessageFromWire(decoded), func([]byte) string { return "" }), "\n", "")
		}
	}
	w.tell("net %s>%s %s", from, to, text)
}

func decodeChange(entry *raftpb.Entry) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	must(proto.Unmarshal(entry.Data, change))
	return change
}

// short is enough of a replica's identity to tell it from the others.
func short(replica uint64) uint64 { return replica % 1000 }

func describeMembers(m *wire.Membership) string {
	names := func(replicas []uint64) (named []string) {
		for _, member := range m.Members {
			if slices.Contains(replicas, member.Replica) {
				named = append(named, fmt.Sprintf("%s:%d", member.Site, short(member.Replica)))
			}
		}
		return named
	}
	return fmt.Sprintf("members@%d voters%v outgoing%v learners%v desired%v",
		m.Index, names(m.Voters), names(m.Outgoing), names(m.Learners), m.GetDesired().GetSites())
}

func (l *ledger) describe() string {
	text := fmt.Sprintf("\ncell %d is at %d with %s", l.cell, l.last(), describeMembers(l.membership))
	for _, s := range l.w.sites {
		if m := s.members[l.cell]; m != nil {
			id, status := m.disk.identity, m.core.Status()
			text += fmt.Sprintf("\n  %s:%d term %d floor %d applied %d last %d members@%d standing %v leader %q",
				s, short(id.GetReplica()), status.Term, id.GetFloor(), status.Applied, m.core.LastIndex(), status.MembersIndex, status.Standing, status.Leader)
		}
	}
	return text
}
