package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// B1's own node would otherwise keep giving it commands, as its nearest voter, and they would be lost on the way to A1.
func TestFollowerCutFromItsLeaderSendsCallersElsewhere(t *testing.T) {
	for name, bothWays := range map[string]bool{"unheard": false, "deaf too": true} {
		noticedWithin := 1200 * time.Millisecond
		if bothWays {
			noticedWithin = 1400 * time.Millisecond
		}
		// B1 has not noticed the cut by then, and passes the first command on.
		for _, sentAfter := range []time.Duration{0, 400 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " ", sentAfter), func(t *testing.T) {
				script(t, func(s scene) {
					c := s.newcomer("B1")
					outcomeAt := func(site string, limit time.Duration) wire.Reply_Outcome {
						var reply *wire.Reply
						command := wire.Encode(&wire.Command{Operations: []*wire.Operation{{Id: s.random.Uint64()}}})
						// A replica ignores a command's wait, which keeps the caller from giving up before the limit.
						request := &wire.Request{Command: command, WaitMs: uint32(limit.Milliseconds())}
						c.requestAt(site, 0, request, func(answer *wire.Reply) { reply = answer })
						s.await(limit, "an answer", func() bool { return reply != nil })
						return reply.Outcome
					}
					s.runFor(time.Second)
					s.network.cut(s.at("B1"), s.at("A1"))
					if bothWays {
						s.network.cut(s.at("A1"), s.at("B1"))
					}
					s.runFor(sentAfter)
					require.Equal(t, wire.Reply_UNKNOWN, outcomeAt("B1", noticedWithin-sentAfter))
					began := s.now
					require.Equal(t, wire.Reply_UNAVAILABLE, outcomeAt("B1", attemptTime))
					require.Less(t, s.now-began, 100*time.Millisecond)
					require.Equal(t, wire.Reply_OK, outcomeAt("C1", attemptTime))
					require.Equal(t, "A1", s.cell.leader().name)
				})
			})
		}
	}
}
