package permit

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
)

// The stage fails if a renewal is confirmed that has not been sent.
func TestANewLifeIsConfirmedFromItsFirstRenewal(t *testing.T) {
	s := newStage(t)
	s.start(limits.DefaultTTL)
	s.run(20 * time.Second)
	s.holder.Reopen(theSession)
	s.sent = nil
	s.run(15 * time.Second)
	require.NotContains(t, s.story.String(), "doubt")
}

func TestLateAnswersToAnEarlierLifeConfirmNothing(t *testing.T) {
	s := newStage(t)
	for _, command := range []string{"start 1.7s", "run 600ms", "delay a,b,c node 1s", "run 200ms", "cut node a,b,c"} {
		s.play(strings.Fields(command))
	}
	s.holder.Reopen(theSession)
	s.sent = nil
	s.run(time.Second)
	for _, b := range s.holder.session(theSession).backings {
		require.Zero(t, b.sequence)
	}
}

// successors is a fleet from which the first sponsors of some regions have retired.
type successors struct {
	*stage
	regions string
}

func (g successors) Candidates(origin string, post Post) []string {
	if strings.Contains(g.regions, post.Region) {
		return []string{post.Region + "2"}
	}
	return g.stage.Candidates(origin, post)
}

// The retired sponsors run on, and the cell has yet to hear that they have left. Their successors may be slow to answer.
func TestSponsorsThatRetireInTurnEvictNobody(t *testing.T) {
	for _, slow := range []string{"0s", "2s"} {
		for apart := time.Duration(0); apart < 2*time.Second; apart += period {
			for phase := time.Duration(0); phase < touchGap; phase += period / 2 {
				s := newStage(t)
				s.start(time.Second)
				s.play([]string{"delay", "node", "b2,c2", slow})
				s.run(3*time.Second + phase)
				s.holder.geography = successors{s, "b"}
				s.play([]string{"cut", "node", "b"})
				s.run(apart)
				s.holder.geography = successors{s, "bc"}
				s.play([]string{"cut", "node", "c"})
				s.run(5 * time.Second)
				require.False(t, s.ended, "%v apart, from %v\n%s", apart, phase, &s.story)
			}
		}
	}
}

func TestAStandInIsNamedBeforeASecondSponsorWithdraws(t *testing.T) {
	for phase := time.Duration(0); phase < touchEvery; phase += period {
		s := newStage(t)
		for _, command := range []string{"start 1.7s", "run 3s", "run " + phase.String(), "cut node c", "run 1.8s", "cut node b", "run 4s"} {
			s.play(strings.Fields(command))
		}
		require.False(t, s.ended, "from %v\n%s", phase, &s.story)
	}
}
