package searchsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/wire/searchwire"
)

func TestAPanicInTheWorkOfAQueryCostsOnlyThatQuery(t *testing.T) {
	// Only the doomed queries ask to have their pulls explained.
	for role, doomed := range map[string]func(*searchwire.Message) bool{
		"asker":  func(m *searchwire.Message) bool { return m.Request.GetSearch().GetExplain() },
		"member": func(m *searchwire.Message) bool { return len(m.Answer.GetPulls()) > 0 },
		"relay":  func(m *searchwire.Message) bool { return len(m.Answer.GetPulls()) > 0 && m.Answer.Width == 0 },
	} {
		panics := 0
		start := func(boot Boot) Node {
			send := boot.Send
			boot.Send = func(to string, payload []byte) {
				m := &searchwire.Message{}
				if must(m.UnmarshalVT(payload)); doomed(m) {
					panic("planted")
				}
				send(to, payload)
			}
			node := Kestrel(nil)(boot).(*KestrelNode)
			node.Panicked = func(any) { panics++ }
			return node
		}
		s := New(Config{Seed: 1, Fleet: topologytest.Reference(2, 4), Hosts: 40, Memory: Memory{JobBytes: 256 << 10}, Start: start})
		s.Run(warmUp)
		for range 100 {
			answer := s.await(t, "r0-s0", &kestrelv1.SearchRequest{Explain: true})
			require.True(t, answer.Failed || len(answer.Missing) > 0, role)
		}
		require.Positive(t, panics, role)
		answer := s.await(t, "r0-s0", &kestrelv1.SearchRequest{})
		require.Empty(t, missing(answer), role)
		require.Len(t, answer.Rows, 40, role)
	}
}
