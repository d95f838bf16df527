package pipeline_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/pipeline"
)

type operation = pipeline.Operation[struct{}]

type attempt struct {
	*operation
	pipeline.Attempt
	after uint64
}

// session has one lease in each home.
type session struct {
	pipeline.Pipeline[struct{}]
	now    time.Time
	link   pipeline.Link
	chains map[string]*pipeline.Chain[struct{}]
}

func newSession() *session {
	return &session{now: time.Now(), link: 1, chains: map[string]*pipeline.Chain[struct{}]{"east": {}, "west": {}}}
}

func (s *session) write(home string, count, bytes int) {
	for range count {
		places := []pipeline.Place[struct{}]{{Chain: s.chains[home]}}
		s.Submit(&operation{Home: home, Bytes: bytes, Deadline: s.now.Add(limits.RequestTimeout), Places: places}, s.now)
	}
}

// send takes every message that may leave now.
func (s *session) send() (sent []attempt, messages int) {
	for ; ; messages++ {
		before := len(sent)
		s.Take(s.link, s.now, func(o *operation, a pipeline.Attempt) { sent = append(sent, attempt{o, a, o.Places[0].After(o)}) })
		if len(sent) == before {
			return sent, messages
		}
	}
}

func (s *session) answer(a attempt, verdict pipeline.Verdict, credit int) {
	if o := s.Answer(a.Tag, verdict, credit, s.now); o != nil {
		s.End(o, verdict)
	}
}

const mebibyte = 1<<20 - limits.OperationWeight

func TestAnIdleLaneSendsABurstOfFirstWritesAtOnce(t *testing.T) {
	s := newSession()
	for range 20 {
		s.chains["east"] = &pipeline.Chain[struct{}]{}
		s.write("east", 1, mebibyte)
	}
	burst, _ := s.send()
	require.Len(t, burst, 8)
	for _, a := range burst {
		s.answer(a, pipeline.Decided, 1<<20)
	}
	burst, _ = s.send()
	require.Len(t, burst, 8, "the credit for routine writes does not hold them back")
}

func TestRoutineWritesKeepToTheirCredit(t *testing.T) {
	for credit, want := range map[int]int{4 << 20: 4, 0: 8} {
		s := newSession()
		s.write("east", 20, mebibyte)
		sent, _ := s.send()
		require.Len(t, sent, 2, "a first write, and what an idle lane may send")
		for _, a := range sent {
			s.answer(a, pipeline.Decided, credit)
		}
		sent, _ = s.send()
		require.Len(t, sent, want)
	}
}

func TestADeadCellHoldsUpNoOtherHome(t *testing.T) {
	s := newSession()
	s.write("east", 100, mebibyte)
	s.send()
	s.write("west", 1, mebibyte)
	sent, _ := s.send()
	require.Len(t, sent, 1)
	require.Equal(t, "west", sent[0].Home)
}

func TestWritesGatherWhileAnswersAreSlowAndNoneIsSentTwice(t *testing.T) {
	s := newSession()
	writes, messages := 0, 0
	for range 1000 {
		s.now = s.now.Add(time.Millisecond)
		s.write("east", 1, 100)
		sent, count := s.send()
		writes, messages = writes+len(sent), messages+count
	}
	require.Less(t, messages, 50)
	s.now = s.now.Add(time.Second)
	rest, _ := s.send()
	require.Equal(t, 1000, writes+len(rest))
}

func TestABreakSendsTheTailAgainInOrder(t *testing.T) {
	s := newSession()
	s.write("east", 3, 100)
	s.send()
	s.write("east", 1, 100)
	require.Empty(t, s.Break(s.link))
	s.link++
	sent, _ := s.send()
	require.Len(t, sent, 4)
	for i, a := range sent {
		require.EqualValues(t, i, a.after)
		require.Equal(t, i < 3, a.Retry)
	}
}

func TestTheWriteBehindARefusedOneIsSentAgainOnlyToANodeThatWouldHoldIt(t *testing.T) {
	for credit, copies := range map[int]int{0: 1, 1 << 20: 0} {
		s := newSession()
		s.write("east", 2, 100)
		sent, _ := s.send()
		s.answer(sent[0], pipeline.Refused, credit)
		again, _ := s.send()
		require.Len(t, again, copies)
	}
}

func TestABacklogShedsWhatItWouldSendTooLate(t *testing.T) {
	s := newSession()
	s.write("east", 30, mebibyte)
	sent, _ := s.send()
	s.now = s.now.Add(limits.RequestTimeout * 7 / 8)
	s.write("east", 10, mebibyte)
	for _, a := range sent {
		s.answer(a, pipeline.Decided, 4<<20)
	}
	shed := s.Shed(s.now)
	require.Len(t, shed, 30-len(sent))
	for _, o := range shed {
		s.End(o, pipeline.Unanswered)
		require.False(t, o.Uncertain())
	}
	fresh, _ := s.send()
	require.Len(t, fresh, 4)
	require.Zero(t, fresh[0].after)
}

// serve saves ten writes a second for a time, offering some more in each step, and returns how many were shed.
func (s *session) serve(period time.Duration, offered int) (shed int, longestWait time.Duration) {
	for until := s.now.Add(period); s.now.Before(until); {
		s.write("east", offered, mebibyte)
		for _, o := range s.Shed(s.now) {
			s.End(o, pipeline.Unanswered)
			shed++
		}
		sent, _ := s.send()
		s.now = s.now.Add(time.Duration(max(len(sent), 1)) * 100 * time.Millisecond)
		for _, a := range sent {
			longestWait = max(longestWait, limits.RequestTimeout-a.Deadline.Sub(s.now))
			s.answer(a, pipeline.Decided, 1<<20)
		}
	}
	return shed, longestWait
}

func TestOnlyABacklogThatGoesOnGrowingIsCutShort(t *testing.T) {
	for name, offered := range map[string]int{"one burst": 0, "callers that wait": 1} {
		s := newSession()
		s.write("east", 70, mebibyte)
		shed, _ := s.serve(20*time.Second, offered)
		require.Zero(t, shed, name)
	}
	s := newSession()
	s.write("east", 10, mebibyte)
	s.serve(10*time.Second, 5)
	shed, longestWait := s.serve(10*time.Second, 5)
	require.Equal(t, 400, shed)
	require.Less(t, longestWait, 3*time.Second)
	s.serve(3*time.Second, 0)
	require.False(t, s.Waiting())
}

func TestAnHeirsFirstWritesLeaveRoomForItsOthers(t *testing.T) {
	s := newSession()
	var firsts []*operation
	for range 100_000 {
		o := &operation{Home: "east", Bytes: 4 << 10, Inherited: true, Places: []pipeline.Place[struct{}]{{Chain: &pipeline.Chain[struct{}]{}}}}
		s.Submit(o, s.now)
		firsts = append(firsts, o)
	}
	require.False(t, s.Full(1))
	s.write("west", 1<<16, 1)
	for _, o := range firsts {
		s.End(o, pipeline.Decided)
	}
	require.True(t, s.Full(1), "their end frees nothing")
}
