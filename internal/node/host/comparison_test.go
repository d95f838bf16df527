package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// Each letter is a voter's disk: F is foreign and far ahead, f foreign and behind, T true, L a true laggard, and E empty.
// Nothing but positions tells them apart, as after checkpoints.
func TestNoForeignDiskOutlastsTheLaggards(t *testing.T) {
	for disks, want := range map[string]struct{ left, standing string }{
		"FTTLL": {"FTTLL", ""},
		"FFTLL": {"FFTLL", ""},
		"FFTTL": {"FFTTL", ""},
		"FTTTL": {"FTTTE", ""},
		"FTTL":  {"FTTL", ""},
		"fTTLL": {"fTTLL", ""},
		"fTTTL": {"ETTTE", "TTT"},
		"FTL":   {"FTL", ""},
		"TTTLL": {"TTTEE", "TTT"},
		"EETTL": {"EETTL", "TTL"},
	} {
		state, borneOut := []byte(disks), make([]bool, len(disks))
		heartbeat := func(i int) *wire.Heartbeat {
			index := map[byte]uint64{'F': 900, 'T': 20, 'L': 10, 'f': 5}[state[i]]
			return &wire.Heartbeat{HasState: index > 0, LastTerm: 2, LastIndex: index, History: &wire.History{CommitTerm: 2, CommitIndex: index, BorneOut: borneOut[i]}}
		}
		var standing []byte
		for range len(disks) {
			standing = nil
			for i := range state {
				var others []*wire.Heartbeat
				for j := range state {
					if j != i {
						others = append(others, heartbeat(j))
					}
				}
				own := heartbeat(i)
				logs := compareLogs(&wire.ReplicaStatus{LastTerm: 2, LastIndex: own.LastIndex}, own.History, others, len(state), func(*wire.Heartbeat) bool { return false })
				if borneOut[i] = logs.borneOut(); logs.outrun() {
					state[i] = 'E'
				} else if own.HasState && !logs.disputed() {
					standing = append(standing, state[i])
				}
			}
		}
		require.Equal(t, want.left, string(state), disks)
		require.NotRegexp(t, "[Ff]", string(standing), disks)
		require.Contains(t, string(standing), want.standing, disks)
	}
}
