package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// B1's own node would otherwise keep giving it commands, as its nearest voter, and they would be lost on the way to A1.
func TestFollowerCutFromItsLeaderSendsCallersElsewhere(t *testing.T) {
	for name, bothWays := range map[string]bool{"unheard": false, "deaf too": true} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s scene) {
				c := s.newcomer("B1")
				outcomeAt := func(site string) wire.Reply_Outcome {
					var reply *wire.Reply
					command := wire.Encode(&wire.Command{Operations: []*wire.Operation{{Id: s.random.Uint64()}}})
					c.requestAt(site, 0, &wire.Request{Command: command}, func(answer *wire.Reply) { reply = answer })
					s.await(2*time.Second, "an answer", func() bool { return reply != nil })
					return reply.Outcome
				}
				s.runFor(time.Second)
				s.network.cut(s.at("B1"), s.at("A1"))
				if bothWays {
					s.network.cut(s.at("A1"), s.at("B1"))
				}
				// B1 has not noticed yet, and passes the first command on.
				s.runFor(400 * time.Millisecond)
				require.Equal(t, wire.Reply_UNKNOWN, outcomeAt("B1"))
				began := s.now
				require.Equal(t, wire.Reply_UNAVAILABLE, outcomeAt("B1"))
				require.Less(t, s.now-began, 100*time.Millisecond)
				require.Equal(t, wire.Reply_OK, outcomeAt("C1"))
				require.Equal(t, "A1", s.cell.leader().name)
			})
		})
	}
}
