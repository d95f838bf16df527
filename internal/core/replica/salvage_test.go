package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/core/replica/members"
)

// witness notes the changes of voters that it is told of.
type witness struct {
	bulky
	changes []uint64
}

func (w *witness) Blank() Machine             { return w }
func (w *witness) VotersChanged(index uint64) { w.changes = append(w.changes, index) }

func TestSalvageReplaysChangesOfVoters(t *testing.T) {
	r, machine := newLoner(t).core, &witness{}
	r.machine = machine
	term, last := r.log.Last()
	for i, step := range []*raftpb.ConfChangeV2{
		{Changes: members.Change(raftpb.ConfChangeAddLearnerNode, 2)},
		{Changes: members.Change(raftpb.ConfChangeAddNode, 2), Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()},
		{},
	} {
		data, err := proto.Marshal(step)
		require.NoError(t, err)
		entry := &raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Term: &term, Index: new(last + 1 + uint64(i)), Data: data}
		require.NoError(t, r.log.Append([]*raftpb.Entry{entry}))
	}
	r.salvageView().Close()
	require.Equal(t, []uint64{last + 2, last + 3}, machine.changes)
}
